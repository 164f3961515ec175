package io.lineal.server.client;

import static java.util.Objects.requireNonNullElseGet;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.Write;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.Frames;
import io.lineal.protocol.wire.MultiReadFrame;
import io.lineal.protocol.wire.ReadFrame;
import io.lineal.protocol.wire.WriteFrame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;

class RequestLookaheadTest {
  /** The input arrives in pieces and is compacted, and a connection can pause at any request. */
  @Property(seed = "1", tries = 100)
  void connectionsThatShareAPoolGetTheirOwnRequestsInOrder(@ForAll long seed) {
    Random random = new Random(seed);
    DecodedRequest.Pool pool = new DecodedRequest.Pool();
    List<Connection> connections =
        Stream.generate(() -> new Connection(random, pool)).limit(4).toList();

    for (int turn = 0; turn < 2000; turn++) {
      connections.get(random.nextInt(connections.size())).runTurn();
    }

    for (Connection connection : connections) {
      assertThat(connection.received).isEqualTo(connection.expected);
      assertThat(connection.input.isReadable()).isFalse();
    }
  }

  private static final class Connection {
    final ByteBuf input = Unpooled.buffer();
    final List<String> expected = new ArrayList<>();
    final List<String> received = new ArrayList<>();
    private final ByteBuf unsent = Unpooled.buffer();
    private final Random random;
    private final DecodedRequest.Pool pool;
    private final RequestLookahead lookahead;

    Connection(Random random, DecodedRequest.Pool pool) {
      this.random = random;
      this.pool = pool;
      this.lookahead = new RequestLookahead(pool, (_, _, _) -> {});
      for (int count = 0; count < 30; count++) {
        Frames.write(unsent, createFrame());
      }
    }

    void runTurn() {
      input.discardReadBytes();
      input.writeBytes(unsent, Math.min(unsent.readableBytes(), random.nextInt(2000)));
      for (int count = random.nextInt(50); count > 0; count--) {
        DecodedRequest request = lookahead.readRequest(input);
        if (request == null) {
          return;
        }
        received.add(
            encodeFrame(
                requireNonNullElseGet(
                    request.frame,
                    () ->
                        new ReadFrame(
                            request.read.createRequest(), request.fieldNames, request.mode))));
        pool.releaseRequest(request);
      }
    }

    private Frame createFrame() {
      List<byte[]> names = random.nextInt(4) == 0 ? List.of(new byte[] {'a'}) : null;
      return switch (random.nextInt(3)) {
        case 0 -> createRead(names);
        case 1 ->
            new MultiReadFrame(
                Stream.generate(() -> createRead(names)).limit(1 + random.nextInt(100)).toList());
        default -> createWrite();
      };
    }

    private ReadFrame createRead(@Nullable List<byte[]> names) {
      Key key = Key.of("k".repeat(1 + random.nextInt(100)));
      ReadFrame read =
          new ReadFrame(new ReadRequest(random.nextLong(), key, 7, ReadLevel.ANY, 0), names);
      expected.add(encodeFrame(read));
      return read;
    }

    private Frame createWrite() {
      Write write = Write.replace(Map.of("value", "v".repeat(random.nextInt(6000))));
      Frame frame = new WriteFrame(write.toRequest(random.nextLong(), Key.of("key"), 7, 1));
      expected.add(encodeFrame(frame));
      return frame;
    }

    private static String encodeFrame(Frame frame) {
      ByteBuf output = Unpooled.buffer();
      Frames.write(output, frame);
      return ByteBufUtil.hexDump(output);
    }
  }
}
