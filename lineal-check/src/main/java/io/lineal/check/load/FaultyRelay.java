package io.lineal.check.load;

import io.lineal.config.Address;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.Frames;
import io.lineal.protocol.wire.MultiReadFrame;
import io.lineal.protocol.wire.ReadFrame;
import io.lineal.protocol.wire.ReplyFrame;
import io.lineal.protocol.wire.Topology;
import io.lineal.protocol.wire.WriteFrame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * A proxy between Java clients and storage nodes. It drops and delays requests and replies, and
 * closes connections, which makes the client repeat its writes. A delayed request still reaches the
 * node after its connection to the client has closed, and possibly after its deadline.
 */
final class FaultyRelay implements AutoCloseable {
  private static final double DROP_PROBABILITY = 0.003;
  private static final double DELAY_PROBABILITY = 0.02;
  private static final double DISCONNECT_PROBABILITY = 0.02;

  private static final int SHORT_DELAY_MILLIS = 300;

  /** Longer than the client's default timeout. */
  private static final int MAX_DELAY_MILLIS = 3000;

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

  private final Map<String, String> relayAddresses = new ConcurrentHashMap<>();
  private final Set<Closeable> sockets = ConcurrentHashMap.newKeySet();
  private final LongAdder faultCount = new LongAdder();
  private final Connector clientConnector;
  private final Connector nodeConnector;
  private final Random random;

  FaultyRelay(Connector clientConnector, Connector nodeConnector, long seed) {
    this.clientConnector = clientConnector;
    this.nodeConnector = nodeConnector;
    random = new Random(seed);
  }

  /** Starts to relay {@code nativeAddress} when it is first seen, because nodes may be added. */
  String getRelayAddress(String nativeAddress) {
    return relayAddresses.computeIfAbsent(
        nativeAddress, address -> startListener(Address.parse(address)));
  }

  private String startListener(Address target) {
    try {
      ServerSocket listener = clientConnector.openLoopbackListener();
      sockets.add(listener);
      Thread.startVirtualThread(() -> acceptConnections(listener, target));
      return listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  long getFaultCount() {
    return faultCount.sum();
  }

  @Override
  public void close() {
    sockets.forEach(this::closeSocket);
  }

  private void acceptConnections(ServerSocket listener, Address target) {
    try {
      while (true) {
        Socket client = listener.accept();
        Thread.startVirtualThread(() -> relayConnection(client, target));
      }
    } catch (IOException e) {
      closeSocket(listener);
    }
  }

  private void relayConnection(Socket client, Address target) {
    sockets.add(client);
    try {
      client.setTcpNoDelay(true);
      Socket node = nodeConnector.openSocket(target, CONNECT_TIMEOUT);
      sockets.add(node);
      Thread.startVirtualThread(() -> relayFrames(node, client, client));
      relayFrames(client, node, client);
      runAfterDelay(MAX_DELAY_MILLIS, () -> closeSocket(node));
    } catch (IOException e) {
      closeSocket(client);
    }
  }

  private void relayFrames(Socket source, Socket destination, Socket client) {
    try {
      DataInputStream input = new DataInputStream(new BufferedInputStream(source.getInputStream()));
      while (true) {
        Frame frame = readFrame(input);
        if (frame instanceof ReadFrame
            || frame instanceof MultiReadFrame
            || frame instanceof WriteFrame
            || frame instanceof ReplyFrame) {
          relayWithFaults(frame, destination, client);
        } else {
          writeFrame(
              frame instanceof Topology topology ? rewriteAddresses(topology) : frame, destination);
        }
      }
    } catch (IOException e) {
      closeSocket(client);
    }
  }

  private void relayWithFaults(Frame frame, Socket destination, Socket client) {
    boolean disconnects = random.nextDouble() < DISCONNECT_PROBABILITY;
    boolean delays = random.nextDouble() < (disconnects ? 0.5 : DELAY_PROBABILITY);
    boolean drops = random.nextDouble() < DROP_PROBABILITY;
    if (disconnects || delays || drops) {
      faultCount.increment();
    }
    if (disconnects) {
      closeSocket(client);
    }
    if (delays) {
      runAfterDelay(
          random.nextInt(random.nextBoolean() ? SHORT_DELAY_MILLIS : MAX_DELAY_MILLIS),
          () -> writeFrame(frame, destination));
    } else if (!drops) {
      writeFrame(frame, destination);
    }
  }

  private Topology rewriteAddresses(Topology topology) {
    List<Topology.Node> nodes =
        topology.nodes().stream()
            .map(
                node ->
                    new Topology.Node(
                        node.id(),
                        node.name(),
                        getRelayAddress(node.nativeAddress()),
                        node.httpAddress(),
                        node.respAddress()))
            .toList();
    return new Topology(
        topology.clusterId(), topology.siteNames(), topology.site(), nodes, topology.partitions());
  }

  private static Frame readFrame(DataInputStream input) throws IOException {
    int length = Integer.reverseBytes(input.readInt());
    ByteBuf buffer =
        Unpooled.buffer(Integer.BYTES + length)
            .writeIntLE(length)
            .writeBytes(input.readNBytes(length));
    Frame frame = Frames.read(buffer, Frames.MAX_LENGTH);
    if (frame == null) {
      throw new EOFException("the connection closed within a frame");
    }
    return frame;
  }

  private void writeFrame(Frame frame, Socket destination) {
    ByteBuf buffer = Unpooled.buffer();
    Frames.write(buffer, frame);
    try {
      synchronized (destination) {
        destination.getOutputStream().write(ByteBufUtil.getBytes(buffer));
      }
    } catch (IOException e) {
      closeSocket(destination);
    }
  }

  private static void runAfterDelay(long delayMillis, Runnable task) {
    CompletableFuture.delayedExecutor(
            delayMillis, TimeUnit.MILLISECONDS, Thread::startVirtualThread)
        .execute(task);
  }

  private void closeSocket(Closeable socket) {
    sockets.remove(socket);
    BlockingIo.closeQuietly(socket);
  }
}
