package org.apache.zookeeper;

import io.netty.channel.Channel;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.function.Consumer;
import org.apache.zookeeper.client.ZKClientConfig;

/**
 * Reports each channel that a ZooKeeper client opens, so that its server's certificate can be
 * checked for a revocation. ZooKeeper takes a client's trusted CAs only from a file, and keeps the
 * channel private. It instantiates this class by reflection.
 */
public final class ObservedClientSocket extends ClientCnxnSocketNetty {
  private static final VarHandle CHANNEL = findChannelField();

  /** A configuration that selects this class. */
  public static final class Config extends ZKClientConfig {
    private final Consumer<Channel> onConnection;

    /** {@code onConnection} runs on the channel's event loop, before the first request is sent. */
    public Config(Consumer<Channel> onConnection) {
      this.onConnection = onConnection;
      setProperty(ZOOKEEPER_CLIENT_CNXN_SOCKET, ObservedClientSocket.class.getName());
    }
  }

  private final Consumer<Channel> onConnection;

  ObservedClientSocket(ZKClientConfig config) throws IOException {
    super(config);
    onConnection = ((Config) config).onConnection;
  }

  @Override
  void connectionPrimed() {
    onConnection.accept((Channel) CHANNEL.get(this));
    super.connectionPrimed();
  }

  private static VarHandle findChannelField() {
    try {
      return MethodHandles.privateLookupIn(ClientCnxnSocketNetty.class, MethodHandles.lookup())
          .findVarHandle(ClientCnxnSocketNetty.class, "channel", Channel.class);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this release of ZooKeeper has no field 'channel'", e);
    }
  }
}
