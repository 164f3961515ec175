package io.lineal.server.client;

import static java.util.Objects.requireNonNull;

import io.lineal.protocol.Key;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.Frames;
import io.lineal.protocol.wire.MultiReadFrame;
import io.lineal.protocol.wire.ReadFrame;
import io.lineal.protocol.wire.WriteFrame;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a run of pipelined requests, or a multi-read, at once, so that the CPU cache misses on
 * their records overlap. Each frame stays in the input until its last request is returned, so back
 * pressure still acts between two requests.
 */
final class RequestLookahead {
  private static final int MAX_PREFETCH_COUNT = 32;

  /** Bounds the decoded copies that a paused connection holds beside its input. */
  private static final int MAX_EARLY_FRAME_LENGTH = 4 << 10;

  /** {@code byteCount} is the input that the request consumes. */
  private record DecodedRequest(Frame frame, int byteCount) {}

  private final ArrayDeque<DecodedRequest> requests = new ArrayDeque<>();
  private final List<Key> keys = new ArrayList<>();
  private final Consumer<List<Key>> prefetcher;
  private int prefetchedCount;

  RequestLookahead(Consumer<List<Key>> prefetcher) {
    this.prefetcher = prefetcher;
  }

  /** Has the effect of {@link Frames#read}, but returns a multi-read as its single reads. */
  @Nullable Frame readFrame(ByteBuf in) {
    if (requests.isEmpty()) {
      int startIndex = in.readerIndex();
      Frame frame = Frames.read(in, Frames.MAX_REQUEST_LENGTH);
      if (frame == null || !(frame instanceof MultiReadFrame || hasSmallFrame(in))) {
        return frame;
      }
      addRequests(frame, in.readerIndex() - startIndex);
      decodeSmallFrames(in);
      in.readerIndex(startIndex);
    }
    if (prefetchedCount == 0) {
      prefetchRecords();
    }
    prefetchedCount--;
    DecodedRequest request = requests.remove();
    in.skipBytes(request.byteCount());
    return request.frame();
  }

  private static boolean hasSmallFrame(ByteBuf in) {
    int availableLength = in.readableBytes() - Integer.BYTES;
    return availableLength > 0
        && in.getUnsignedIntLE(in.readerIndex())
            <= Math.min(availableLength, MAX_EARLY_FRAME_LENGTH);
  }

  private void decodeSmallFrames(ByteBuf in) {
    while (requests.size() < MAX_PREFETCH_COUNT && hasSmallFrame(in)) {
      int startIndex = in.readerIndex();
      Frame frame = requireNonNull(Frames.read(in, Frames.MAX_REQUEST_LENGTH));
      addRequests(frame, in.readerIndex() - startIndex);
    }
  }

  private void addRequests(Frame frame, int byteCount) {
    if (frame instanceof MultiReadFrame multiRead) {
      List<ReadFrame> reads = multiRead.reads();
      for (int index = 0; index < reads.size(); index++) {
        requests.add(
            new DecodedRequest(reads.get(index), index == reads.size() - 1 ? byteCount : 0));
      }
    } else {
      requests.add(new DecodedRequest(frame, byteCount));
    }
  }

  private void prefetchRecords() {
    prefetchedCount = Math.min(requests.size(), MAX_PREFETCH_COUNT);
    Iterator<DecodedRequest> iterator = requests.iterator();
    for (int index = 0; index < prefetchedCount; index++) {
      Frame frame = iterator.next().frame();
      if (frame instanceof ReadFrame read) {
        keys.add(read.request().key());
      } else if (frame instanceof WriteFrame write) {
        keys.add(write.request().key());
      }
    }
    if (!keys.isEmpty()) {
      prefetcher.accept(keys);
      keys.clear();
    }
  }
}
