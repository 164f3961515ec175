package io.lineal.server.client;

import static java.util.Objects.requireNonNull;

import io.lineal.protocol.Key;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.Frames;
import io.lineal.protocol.wire.MultiReadFrame;
import io.lineal.protocol.wire.ReadFrame;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a run of pipelined reads, or a multi-read, at once, so that the CPU cache misses on their
 * records overlap. Each frame stays in the input until its last read is returned, so back pressure
 * still acts between two reads.
 */
final class ReadLookahead {
  private static final int MAX_PREFETCH_COUNT = 32;

  /** {@code byteCount} is the input that the read consumes. */
  private record DecodedRead(ReadFrame frame, int byteCount) {}

  private final ArrayDeque<DecodedRead> reads = new ArrayDeque<>();
  private final List<Key> keys = new ArrayList<>();
  private final Consumer<List<Key>> prefetcher;
  private int prefetchedCount;

  ReadLookahead(Consumer<List<Key>> prefetcher) {
    this.prefetcher = prefetcher;
  }

  /** Has the effect of {@link Frames#read}, but returns a multi-read as its single reads. */
  @Nullable Frame readFrame(ByteBuf in) {
    if (reads.isEmpty()) {
      int startIndex = in.readerIndex();
      Frame frame = Frames.read(in, Frames.MAX_REQUEST_LENGTH);
      if (frame instanceof MultiReadFrame multiRead) {
        addReads(multiRead.reads(), in.readerIndex() - startIndex);
      } else if (frame instanceof ReadFrame read && ReadFrame.isNext(in)) {
        reads.add(new DecodedRead(read, in.readerIndex() - startIndex));
        decodeReads(in);
      } else {
        return frame;
      }
      in.readerIndex(startIndex);
    }
    if (prefetchedCount == 0) {
      prefetchRecords();
    }
    prefetchedCount--;
    DecodedRead read = reads.remove();
    in.skipBytes(read.byteCount());
    return read.frame();
  }

  private void addReads(List<ReadFrame> frames, int byteCount) {
    for (int index = 0; index < frames.size(); index++) {
      reads.add(new DecodedRead(frames.get(index), index == frames.size() - 1 ? byteCount : 0));
    }
  }

  private void decodeReads(ByteBuf in) {
    while (reads.size() < MAX_PREFETCH_COUNT && ReadFrame.isNext(in)) {
      int startIndex = in.readerIndex();
      ReadFrame frame = (ReadFrame) requireNonNull(Frames.read(in, Frames.MAX_REQUEST_LENGTH));
      reads.add(new DecodedRead(frame, in.readerIndex() - startIndex));
    }
  }

  private void prefetchRecords() {
    prefetchedCount = Math.min(reads.size(), MAX_PREFETCH_COUNT);
    Iterator<DecodedRead> iterator = reads.iterator();
    while (keys.size() < prefetchedCount) {
      keys.add(iterator.next().frame().request().key());
    }
    prefetcher.accept(keys);
    keys.clear();
  }
}
