package io.lineal.fuzz;

import static io.lineal.fuzz.Samples.encodeFrames;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Status;
import io.lineal.protocol.wire.ErrorFrame;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.Frames;
import io.lineal.protocol.wire.HelloFrame;
import io.lineal.protocol.wire.MalformedFrameException;
import io.lineal.protocol.wire.PeerFrame;
import io.lineal.protocol.wire.ReplyFrame;
import io.lineal.protocol.wire.ScanPageFrame;
import io.lineal.protocol.wire.StatusFrame;
import io.lineal.protocol.wire.Topology;
import io.lineal.protocol.wire.WelcomeFrame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class FrameFuzzTest {
  private static final byte[] RECORD = RecordFormat.createHeader(4, 1);

  @Test
  void runsUnderTheMemoryLimit() {
    assertThat(Runtime.getRuntime().maxMemory()).isLessThanOrEqualTo(128 << 20);
  }

  @Test
  void frameIsMalformedOrHasAStableEncoding() {
    Stream<Frame> otherFrames =
        Stream.of(
            HelloFrame.forClient(1, "token"),
            new WelcomeFrame(1, 2, 3, 4),
            new ErrorFrame("cause"),
            new Topology(
                -7,
                List.of("east"),
                0,
                List.of(new Topology.Node(0, "n", "h:1", "h:2", "h:3")),
                List.of(
                    new Topology.Partition(List.of(new Topology.Replica(0, 1, true, 9, true))))),
            new ReplyFrame(1, Status.OK, 1, RECORD),
            new ScanPageFrame(
                1,
                new ScanPage(
                    List.of(new ScanPage.Entry(Key.of("a"), RECORD)), ScanPosition.atSlot(1))),
            new StatusFrame(1, "{}"),
            new PeerFrame(1, RECORD));
    List<byte[]> samples =
        Stream.concat(Samples.listRequestFrames(0).stream(), otherFrames)
            .map(Samples::encodeFrames)
            .toList();
    new Fuzzer(samples).runTarget(100_000, FrameFuzzTest::decodeFrame);
  }

  private static boolean decodeFrame(byte[] input) {
    ByteBuf buffer = Unpooled.wrappedBuffer(input);
    // Most mutations would otherwise end at the length check, before the body is decoded.
    if (input.length > Integer.BYTES && input[input.length - 1] % 4 != 1) {
      buffer.setIntLE(0, input.length - Integer.BYTES);
    }
    Frame frame;
    try {
      frame = Frames.read(buffer, Frames.MAX_LENGTH);
    } catch (MalformedFrameException _) {
      return false;
    }
    if (frame != null) {
      byte[] encoding = encodeFrames(frame);
      assertThat(Frames.read(Unpooled.wrappedBuffer(encoding), Frames.MAX_LENGTH))
          .extracting(decoded -> encodeFrames(decoded))
          .isEqualTo(encoding);
    }
    return frame != null;
  }
}
