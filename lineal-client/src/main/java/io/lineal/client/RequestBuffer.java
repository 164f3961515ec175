package io.lineal.client;

import io.lineal.protocol.Limits;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.Frames;
import io.lineal.protocol.wire.MultiReadFrame;
import io.lineal.protocol.wire.ReadFrame;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The frames that a connection sends in one event loop pass. Consecutive reads of one multi-read
 * become one frame.
 */
final class RequestBuffer {
  private final ByteBuf bytes;
  private final List<ReadFrame> reads = new ArrayList<>();
  private @Nullable ReadGroup group;
  private int readBytes;

  RequestBuffer(ByteBuf bytes) {
    this.bytes = bytes;
  }

  void addFrame(Frame frame) {
    writeReads();
    Frames.write(bytes, frame);
  }

  void addRead(ReadCall read, long serverDeadlineNanos) {
    if (read.group == null) {
      writeReads();
      read.writeAttempt(bytes, serverDeadlineNanos);
    } else {
      addGroupedRead(read.startAttempt(serverDeadlineNanos), read.group);
    }
  }

  private void addGroupedRead(ReadFrame read, ReadGroup owner) {
    int byteCount = MultiReadFrame.getReadBytes(read);
    if (owner != group
        || reads.size() == Limits.MAX_MULTI_READ_KEYS
        || readBytes + byteCount > MultiReadFrame.MAX_READ_BYTES) {
      writeReads();
      group = owner;
    }
    reads.add(read);
    readBytes += byteCount;
  }

  /** Returns the encoding of all frames, which the caller must release. */
  ByteBuf finishEncoding() {
    writeReads();
    return bytes;
  }

  private void writeReads() {
    if (!reads.isEmpty()) {
      Frames.write(bytes, new MultiReadFrame(reads));
      reads.clear();
      readBytes = 0;
    }
  }
}
