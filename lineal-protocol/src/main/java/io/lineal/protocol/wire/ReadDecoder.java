package io.lineal.protocol.wire;

import io.lineal.protocol.Limits;
import io.lineal.protocol.MutableRead;
import io.lineal.protocol.ReadLevel;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the reads of a {@link ReadFrame} or a {@link MultiReadFrame} one at a time, and allocates
 * only for field names. It consumes no input, and keeps its position relative to the frame, so the
 * frame may move between two calls.
 */
public final class ReadDecoder {
  private static final ReadLevel[] LEVELS = ReadLevel.values();
  private static final ReadFrame.Mode[] MODES = ReadFrame.Mode.values();
  private static final int LEVEL_MASK = (1 << ReadFrame.MODE_SHIFT) - 1;

  // The offsets within a target, which ReadFrame.writeTarget writes.
  private static final int CODES_OFFSET = Long.BYTES;
  private static final int KEY_LENGTH_OFFSET = CODES_OFFSET + 1;
  private static final int KEY_OFFSET = KEY_LENGTH_OFFSET + Short.BYTES;

  private static final int READ_TARGET_OFFSET = Frames.HEADER_BYTES + 2 * Long.BYTES;
  private static final int COUNT_OFFSET = Frames.HEADER_BYTES + Long.BYTES;
  private static final int FIRST_ID_OFFSET = COUNT_OFFSET + Integer.BYTES;

  private int frameBytes;
  private int remainingCount;
  private int idOffset;
  private int targetOffset;
  private long deadlineNanos;
  private @Nullable List<byte[]> fieldNames;

  /**
   * Starts on the frame at {@code frameIndex}. Returns false if that is incomplete, malformed or of
   * another type, which leaves it to {@link Frames#read}.
   */
  public boolean tryOpenFrame(ByteBuf in, int frameIndex) {
    remainingCount = 0;
    int availableBytes = in.writerIndex() - frameIndex;
    if (availableBytes < READ_TARGET_OFFSET + KEY_OFFSET) {
      return false;
    }
    frameBytes = Integer.BYTES + in.getIntLE(frameIndex);
    if (frameBytes < READ_TARGET_OFFSET + KEY_OFFSET
        || frameBytes > Math.min(availableBytes, Integer.BYTES + Frames.MAX_REQUEST_LENGTH)) {
      return false;
    }
    int type = in.getByte(frameIndex + Integer.BYTES);
    int count;
    if (type == FrameEncoding.getCode(FrameType.READ)) {
      count = 1;
      idOffset = Frames.HEADER_BYTES;
      targetOffset = READ_TARGET_OFFSET;
      deadlineNanos = in.getLongLE(frameIndex + Frames.HEADER_BYTES + Long.BYTES);
    } else if (type == FrameEncoding.getCode(FrameType.MULTI_READ)) {
      count = in.getIntLE(frameIndex + COUNT_OFFSET);
      idOffset = FIRST_ID_OFFSET;
      targetOffset = FIRST_ID_OFFSET + Long.BYTES;
      deadlineNanos = in.getLongLE(frameIndex + Frames.HEADER_BYTES);
    } else {
      return false;
    }
    if (count < 1 || count > Limits.MAX_MULTI_READ_KEYS || !validateBody(in, frameIndex, count)) {
      return false;
    }
    remainingCount = count;
    return true;
  }

  private boolean validateBody(ByteBuf in, int frameIndex, int count) {
    int endIndex = frameIndex + frameBytes;
    int index = frameIndex + targetOffset - Long.BYTES;
    for (int remaining = count; remaining > 0; remaining--) {
      index += Long.BYTES;
      if (index + KEY_OFFSET > endIndex) {
        return false;
      }
      int codes = in.getUnsignedByte(index + CODES_OFFSET);
      int keyLength = in.getUnsignedShortLE(index + KEY_LENGTH_OFFSET);
      if ((codes & LEVEL_MASK) >= LEVELS.length
          || codes >> ReadFrame.MODE_SHIFT >= MODES.length
          || keyLength == 0
          || keyLength > Limits.MAX_KEY_BYTES) {
        return false;
      }
      index += KEY_OFFSET + keyLength;
    }
    fieldNames = null;
    return index == endIndex
        || (index < endIndex && tryDecodeFieldNames(in.slice(index, endIndex - index)));
  }

  private boolean tryDecodeFieldNames(ByteBuf names) {
    try {
      fieldNames = ReadFrame.readFieldNames(names);
      return !names.isReadable();
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      return false;
    }
  }

  public boolean hasNextRead() {
    return remainingCount > 0;
  }

  /** Decodes the next read of the open frame, which now starts at {@code frameIndex}. */
  public ReadFrame.Mode decodeNextRead(ByteBuf in, int frameIndex, MutableRead read) {
    int index = frameIndex + targetOffset;
    int codes = in.getUnsignedByte(index + CODES_OFFSET);
    int keyLength = in.getUnsignedShortLE(index + KEY_LENGTH_OFFSET);
    read.setHeader(
        in.getLongLE(frameIndex + idOffset),
        deadlineNanos,
        LEVELS[codes & LEVEL_MASK],
        in.getLongLE(index));
    in.getBytes(index + KEY_OFFSET, read.resizeKey(keyLength), 0, keyLength);
    read.hashKey();
    if (--remainingCount == 0) {
      fieldNames = null; // An idle connection must not keep up to a megabyte of names.
    }
    idOffset = targetOffset + KEY_OFFSET + keyLength;
    targetOffset = idOffset + Long.BYTES;
    return MODES[codes >> ReadFrame.MODE_SHIFT];
  }

  /** Returns the size of the open frame, with its length field. */
  public int getFrameBytes() {
    return frameBytes;
  }

  /** Returns the {@link ReadFrame#fieldNames} of the next read. */
  public @Nullable List<byte[]> getFieldNames() {
    return fieldNames;
  }
}
