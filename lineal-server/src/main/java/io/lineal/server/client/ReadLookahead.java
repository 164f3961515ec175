package io.lineal.server.client;

import static java.util.Objects.requireNonNull;

import io.lineal.protocol.Key;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.Frames;
import io.lineal.protocol.wire.ReadFrame;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a run of pipelined reads at once, so that the CPU cache misses on their records overlap.
 * Each frame stays in the input until it is returned, so back pressure still acts between frames.
 */
final class ReadLookahead {
  private static final int MAX_READ_COUNT = 32;

  private record DecodedRead(ReadFrame frame, int byteCount) {}

  private final ArrayDeque<DecodedRead> reads = new ArrayDeque<>();
  private final List<Key> keys = new ArrayList<>();
  private final Consumer<List<Key>> prefetcher;

  ReadLookahead(Consumer<List<Key>> prefetcher) {
    this.prefetcher = prefetcher;
  }

  /** Has the effect of {@link Frames#read}. */
  @Nullable Frame readFrame(ByteBuf in) {
    if (reads.isEmpty()) {
      decodeReads(in);
    }
    DecodedRead read = reads.poll();
    if (read == null) {
      return Frames.read(in, Frames.MAX_REQUEST_LENGTH);
    }
    in.skipBytes(read.byteCount());
    return read.frame();
  }

  private void decodeReads(ByteBuf in) {
    int firstIndex = in.readerIndex();
    while (reads.size() < MAX_READ_COUNT && ReadFrame.isNext(in)) {
      int startIndex = in.readerIndex();
      ReadFrame frame = (ReadFrame) requireNonNull(Frames.read(in, Frames.MAX_REQUEST_LENGTH));
      reads.add(new DecodedRead(frame, in.readerIndex() - startIndex));
      keys.add(frame.request().key());
    }
    in.readerIndex(firstIndex);
    if (keys.size() > 1) {
      prefetcher.accept(keys);
    }
    keys.clear();
  }
}
