package io.lineal.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.MutableRead;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** The decoder must accept exactly the reads that {@link Frames#read} accepts. */
class ReadDecoderTest {
  private static final int FRAME_INDEX = 3;

  @Property(seed = "1", tries = 300)
  void validFrameIsDecodedAsItWasWritten(@ForAll long seed) {
    ByteBuf input = encodeRandomFrame(new Random(seed));

    assertThat(decodeInPlace(input)).isNotEmpty().isEqualTo(decodeWhole(input));
  }

  @Property(seed = "1", tries = 5000)
  void alteredOrTruncatedFrameIsTreatedAlike(@ForAll long seed) {
    Random random = new Random(seed);
    ByteBuf input = encodeRandomFrame(random);
    int index = FRAME_INDEX + random.nextInt(Math.min(input.readableBytes(), 80));
    switch (random.nextInt(3)) {
      case 0 -> input.writerIndex(index);
      case 1 -> input.setByte(index, random.nextInt());
      default -> input.setByte(index, input.getByte(index) + random.nextInt(5) - 2);
    }

    assertThat(decodeInPlace(input)).isEqualTo(decodeWhole(input));
  }

  private static ByteBuf encodeRandomFrame(Random random) {
    long deadlineNanos = random.nextLong();
    List<byte[]> names = random.nextInt(3) == 0 ? List.of(createBytes(random, 3)) : null;
    List<ReadFrame> reads = new ArrayList<>();
    for (int count = 1 + random.nextInt(4); count > 0; count--) {
      Key key = Key.wrap(createBytes(random, random.nextInt(4) == 0 ? Limits.MAX_KEY_BYTES : 4));
      ReadLevel level = drawElement(random, ReadLevel.values());
      reads.add(
          new ReadFrame(
              new ReadRequest(random.nextLong(), key, deadlineNanos, level, random.nextLong()),
              names,
              drawElement(random, ReadFrame.Mode.values())));
    }
    ByteBuf input = Unpooled.buffer().writeZero(FRAME_INDEX).skipBytes(FRAME_INDEX);
    Frames.write(input, random.nextBoolean() ? reads.get(0) : new MultiReadFrame(reads));
    return input.writeZero(random.nextInt(3));
  }

  private static <T> T drawElement(Random random, T[] elements) {
    return elements[random.nextInt(elements.length)];
  }

  /** The bytes include the braces of hash tags. */
  private static byte[] createBytes(Random random, int maxLength) {
    byte[] bytes = new byte[1 + random.nextInt(maxLength)];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = (byte) ('z' + random.nextInt(4));
    }
    return bytes;
  }

  private static List<String> decodeInPlace(ByteBuf input) {
    ReadDecoder decoder = new ReadDecoder();
    MutableRead read = new MutableRead();
    List<String> reads = new ArrayList<>();
    boolean opened = decoder.tryOpenFrame(input, FRAME_INDEX);
    while (opened && decoder.hasNextRead()) {
      List<byte[]> names = decoder.getFieldNames();
      ReadFrame.Mode mode = decoder.decodeNextRead(input, FRAME_INDEX, read);
      assertThat(read.getKeyHash()).isEqualTo(read.createKey().getHash());
      assertThat(read.computeSlot()).isEqualTo(read.createKey().getSlot());
      ReadFrame frame = new ReadFrame(read.createRequest(), names, mode);
      reads.add(describeRead(frame, decoder.getFrameBytes()));
    }
    assertThat(opened ? decoder.getFieldNames() : null).isNull();
    return reads;
  }

  private static List<String> decodeWhole(ByteBuf input) {
    ByteBuf copy = input.duplicate();
    Frame frame;
    try {
      frame = Frames.read(copy, Frames.MAX_REQUEST_LENGTH);
    } catch (MalformedFrameException e) {
      return List.of();
    }
    int frameBytes = copy.readerIndex() - FRAME_INDEX;
    if (frame instanceof MultiReadFrame multiRead) {
      return multiRead.reads().stream().map(read -> describeRead(read, frameBytes)).toList();
    }
    return frame instanceof ReadFrame read ? List.of(describeRead(read, frameBytes)) : List.of();
  }

  private static String describeRead(ReadFrame read, int frameBytes) {
    ByteBuf output = Unpooled.buffer();
    Frames.write(output, read);
    return ByteBufUtil.hexDump(output) + " in a frame of " + frameBytes;
  }
}
