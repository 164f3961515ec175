package io.lineal.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.wire.ErrorFrame;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.Frames;
import io.lineal.protocol.wire.HelloFrame;
import io.lineal.protocol.wire.ReplyFrame;
import io.lineal.protocol.wire.WelcomeFrame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;

/** A blocking native connection that can send what the Java client never would. */
final class WireClient implements AutoCloseable {
  private final Socket socket = new Socket();
  private final DataInputStream input;
  private long serverNanos;

  /** Connects without a handshake. */
  WireClient(StorageNodeConfig node) throws IOException {
    socket.connect(node.getNativeAddress().toSocketAddress());
    socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
    input = new DataInputStream(socket.getInputStream());
  }

  static WireClient connect(StorageNodeConfig node, int shard) throws IOException {
    WireClient client = new WireClient(node);
    client.send(HelloFrame.forClient(shard));
    client.serverNanos = client.receive(WelcomeFrame.class).serverNanos();
    return client;
  }

  static byte[] encodeFrames(Frame... frames) {
    ByteBuf encoding = Unpooled.buffer();
    for (Frame frame : frames) {
      Frames.write(encoding, frame);
    }
    return ByteBufUtil.getBytes(encoding);
  }

  /** Returns the server's clock at the handshake. */
  long getServerNanos() {
    return serverNanos;
  }

  /** Returns a deadline far beyond the maximum timeout, which the server limits. */
  long getDeadlineNanos() {
    return serverNanos + Duration.ofDays(1).toNanos();
  }

  void send(Frame... frames) throws IOException {
    sendBytes(encodeFrames(frames));
  }

  void sendBytes(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  <T extends Frame> T receive(Class<T> expectedType) throws IOException {
    int length = Integer.reverseBytes(input.readInt());
    Frame frame =
        Frames.read(
            Unpooled.buffer().writeIntLE(length).writeBytes(input.readNBytes(length)),
            Frames.MAX_LENGTH);
    assertThat(frame).isInstanceOf(expectedType);
    return expectedType.cast(requireNonNull(frame));
  }

  ReplyFrame call(Frame request) throws IOException {
    send(request);
    return receive(ReplyFrame.class);
  }

  /** Returns the cause in the error frame that must be the last thing that the server sends. */
  String receiveFinalError() throws IOException {
    String cause = receive(ErrorFrame.class).cause();
    assertThat(input.read()).as("end of stream").isEqualTo(-1);
    return cause;
  }

  /** Returns all that the server sends until it closes the connection. */
  String receiveRemainingText() throws IOException {
    return new String(input.readAllBytes(), UTF_8);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
