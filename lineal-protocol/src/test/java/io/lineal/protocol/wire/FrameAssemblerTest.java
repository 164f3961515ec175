package io.lineal.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;

class FrameAssemblerTest {
  @Property(seed = "1", tries = 500)
  void yieldsTheSameFramesWhereverTheInputIsSplit(
      @ForAll @Size(max = 20) List<@StringLength(max = 30) String> causes,
      @ForAll @Size(min = 1, max = 5) List<@IntRange(min = 1, max = 120) Integer> readSizes) {
    ByteBuf stream = Unpooled.buffer();
    causes.forEach(cause -> Frames.write(stream, new ErrorFrame(cause)));
    List<Frame> expected = new ArrayList<>();
    decodeFrames(stream.duplicate(), expected);
    UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    List<Frame> actual = new ArrayList<>();
    FrameAssembler assembler = new FrameAssembler(allocator, in -> decodeFrames(in, actual));

    for (int index = 0; stream.isReadable(); index++) {
      int size = Math.min(readSizes.get(index % readSizes.size()), stream.readableBytes());
      assembler.addInput(stream.readBytes(size));
    }

    assertThat(actual).hasSameSizeAs(causes).isEqualTo(expected);
    assertThat(allocator.metric().usedDirectMemory()).isZero();
  }

  @Test
  void refusesAnInvalidLengthThatSpansTwoReads() {
    FrameAssembler assembler =
        new FrameAssembler(
            UnpooledByteBufAllocator.DEFAULT, in -> decodeFrames(in, new ArrayList<>()));
    assembler.addInput(Unpooled.wrappedBuffer(new byte[] {-1, -1}));

    assertThatThrownBy(() -> assembler.addInput(Unpooled.wrappedBuffer(new byte[] {-1, -1, 0})))
        .isInstanceOf(MalformedFrameException.class);
  }

  private static void decodeFrames(ByteBuf in, List<Frame> frames) {
    for (Frame frame = Frames.read(in, 1000); frame != null; frame = Frames.read(in, 1000)) {
      frames.add(frame);
    }
  }
}
