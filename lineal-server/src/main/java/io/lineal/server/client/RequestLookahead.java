package io.lineal.server.client;

import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.wire.Frames;
import io.lineal.protocol.wire.ReadDecoder;
import io.lineal.protocol.wire.ReadFrame;
import io.lineal.protocol.wire.WriteFrame;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a run of pipelined requests, or of a multi-read, at once, so that the CPU cache misses on
 * their records overlap. Each frame stays in the input until its last request is returned, so back
 * pressure still acts between two requests.
 */
final class RequestLookahead {
  static final int MAX_RUN_LENGTH = 32;

  /** Bounds the decoded copies that a paused connection holds beside its input. */
  private static final int MAX_EARLY_FRAME_LENGTH = 4 << 10;

  private final ArrayDeque<DecodedRequest> requests = new ArrayDeque<>();
  private final ReadDecoder readDecoder = new ReadDecoder();
  private final long[] keyHashes = new long[MAX_RUN_LENGTH];
  private final DecodedRequest.Pool pool;
  private final Prefetcher prefetcher;

  /** Receives the keys of a run that are about to be looked up. */
  @FunctionalInterface
  interface Prefetcher {
    /** {@code slot} is that of the first key. */
    void prefetchRecords(int slot, long[] keyHashes, int count);
  }

  RequestLookahead(DecodedRequest.Pool pool, Prefetcher prefetcher) {
    this.pool = pool;
    this.prefetcher = prefetcher;
  }

  /**
   * Has the effect of {@link Frames#read}, but returns a multi-read as its single reads. The caller
   * releases the result to the pool.
   */
  @Nullable DecodedRequest readRequest(ByteBuf in) {
    if (requests.isEmpty()) {
      decodeRun(in);
      prefetchRecords();
    }
    DecodedRequest request = requests.poll();
    if (request != null) {
      in.skipBytes(request.byteCount);
    }
    return request;
  }

  /** A multi-read that the last run did not finish is now at the start of {@code in}. */
  private void decodeRun(ByteBuf in) {
    int frameIndex = in.readerIndex();
    while (requests.size() < MAX_RUN_LENGTH
        && (requests.isEmpty() || readDecoder.hasNextRead() || hasSmallFrame(in, frameIndex))) {
      DecodedRequest request = pool.acquireRequest();
      if (readDecoder.hasNextRead() || readDecoder.tryOpenFrame(in, frameIndex)) {
        request.fieldNames = readDecoder.getFieldNames();
        request.mode = readDecoder.decodeNextRead(in, frameIndex, request.read);
        request.byteCount = readDecoder.hasNextRead() ? 0 : readDecoder.getFrameBytes();
      } else if (!tryDecodeFrame(in, frameIndex, request)) {
        pool.releaseRequest(request);
        return;
      }
      frameIndex += request.byteCount;
      requests.add(request);
    }
  }

  private static boolean hasSmallFrame(ByteBuf in, int frameIndex) {
    int availableLength = in.writerIndex() - frameIndex - Integer.BYTES;
    return availableLength > 0
        && in.getUnsignedIntLE(frameIndex) <= Math.min(availableLength, MAX_EARLY_FRAME_LENGTH);
  }

  private static boolean tryDecodeFrame(ByteBuf in, int frameIndex, DecodedRequest request) {
    int startIndex = in.readerIndex();
    request.frame = Frames.read(in.readerIndex(frameIndex), Frames.MAX_REQUEST_LENGTH);
    request.byteCount = in.readerIndex() - frameIndex;
    in.readerIndex(startIndex);
    return request.frame != null;
  }

  /** A read above {@code ANY} is prefetched later, when its fence check has succeeded. */
  private void prefetchRecords() {
    int count = 0;
    int slot = 0;
    for (DecodedRequest request : requests) {
      if (request.frame instanceof WriteFrame write) {
        slot = count == 0 ? write.request().key().getSlot() : slot;
        keyHashes[count++] = write.request().key().getHash();
      } else if (request.frame == null
          && request.read.getLevel() == ReadLevel.ANY
          && request.mode != ReadFrame.Mode.DEFAULT) {
        slot = count == 0 ? request.read.computeSlot() : slot;
        keyHashes[count++] = request.read.getKeyHash();
      }
    }
    if (count > 1) {
      prefetcher.prefetchRecords(slot, keyHashes, count);
    }
  }
}
