package io.lineal.queue;

import static java.util.Objects.requireNonNull;

import io.lineal.security.NodeTls;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.apache.bookkeeper.auth.AuthCallbacks.GenericCallback;
import org.apache.bookkeeper.auth.AuthToken;
import org.apache.bookkeeper.auth.BookieAuthProvider;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.conf.AbstractConfiguration;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.proto.BookieConnectionPeer;
import org.apache.bookkeeper.tls.SecurityHandlerFactory;
import org.jspecify.annotations.Nullable;

/**
 * Gives BookKeeper's STARTTLS a node's certificate and trusted CAs. It is public only because
 * BookKeeper instantiates it by reflection.
 */
public final class BookKeeperTls implements SecurityHandlerFactory {
  private static final String CONTEXT_KEY = "linealSslContext";

  private @Nullable SSLContext context;
  private boolean server;

  static void configureClient(AbstractConfiguration<?> configuration, NodeTls tls) {
    configuration.setProperty(CONTEXT_KEY, tls.getContext());
    configuration.setTLSProviderFactoryClass(BookKeeperTls.class.getName());
  }

  static void configureServer(ServerConfiguration configuration, NodeTls tls) {
    configureClient(configuration, tls);
    configuration.setBookieAuthProviderFactoryClass(CertificateRequirement.class.getName());
  }

  @Override
  public String getHandlerName() {
    return "tls";
  }

  @Override
  @SuppressWarnings("rawtypes") // The interface declares the raw type.
  public void init(NodeType type, AbstractConfiguration configuration, ByteBufAllocator allocator) {
    context = (SSLContext) configuration.getProperty(CONTEXT_KEY);
    server = type == NodeType.Server;
  }

  @Override
  public SslHandler newTLSHandler() {
    SSLEngine engine = requireNonNull(context).createSSLEngine();
    engine.setUseClientMode(!server);
    engine.setNeedClientAuth(server);
    SslHandler handler = new SslHandler(engine, /* startTls= */ server);
    handler
        .handshakeFuture()
        .addListener(
            handshake -> {
              if (handshake.getNow() instanceof Channel channel) {
                replaceFrameDecoder(channel.pipeline());
              }
            });
    return handler;
  }

  /**
   * An incomplete frame that arrived in plaintext would otherwise be completed by, and trusted
   * like, the first encrypted bytes. This runs before BookKeeper's own handshake listener.
   */
  private static void replaceFrameDecoder(ChannelPipeline pipeline) {
    String name = pipeline.context(LengthFieldBasedFrameDecoder.class).name();
    pipeline.addBefore(
        name,
        null,
        new LengthFieldBasedFrameDecoder(
            LedgerClient.MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES));
    pipeline.remove(name);
  }

  /** Without this, a bookie serves a client that never sends STARTTLS. */
  public static final class CertificateRequirement implements BookieAuthProvider.Factory {
    @Override
    public void init(ServerConfiguration configuration) {}

    @Override
    public String getPluginName() {
      return "certificate";
    }

    @Override
    public BookieAuthProvider newProvider(
        BookieConnectionPeer peer, GenericCallback<Void> completion) {
      return new BookieAuthProvider() {
        @Override
        public void onProtocolUpgrade() {
          if (peer.getProtocolPrincipals().isEmpty()) {
            peer.disconnect();
          } else {
            completion.operationComplete(BKException.Code.OK, null);
          }
        }

        @Override
        public void process(AuthToken token, GenericCallback<AuthToken> reply) {
          peer.disconnect();
        }
      };
    }
  }
}
