package io.lineal.server.client;

import io.lineal.protocol.MutableRead;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.ReadFrame;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One read, or any other frame, in a reused object. */
final class DecodedRequest {
  final MutableRead read = new MutableRead();
  ReadFrame.Mode mode = ReadFrame.Mode.NAMED;
  @Nullable List<byte[]> fieldNames;

  /** Null for a read. */
  @Nullable Frame frame;

  /** The input that the request consumes. */
  int byteCount;

  /** The free objects of one shard. Its connections share them, so an idle one holds none. */
  static final class Pool {
    private static final int MAX_FREE_COUNT = 2 * RequestLookahead.MAX_RUN_LENGTH;

    private final ArrayDeque<DecodedRequest> freeRequests = new ArrayDeque<>();

    DecodedRequest acquireRequest() {
      return freeRequests.isEmpty() ? new DecodedRequest() : freeRequests.pop();
    }

    void releaseRequest(DecodedRequest request) {
      request.frame = null;
      request.fieldNames = null;
      if (freeRequests.size() < MAX_FREE_COUNT) {
        freeRequests.push(request);
      }
    }
  }
}
