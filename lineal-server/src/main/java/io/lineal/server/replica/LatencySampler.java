package io.lineal.server.replica;

import io.lineal.core.spi.Responder;
import io.lineal.frontend.monitor.ReplicaLatencies;
import io.lineal.protocol.MutableRead;
import io.lineal.protocol.Request;

/** Times a sample of one replica's requests, so that the others pay only for a decrement. */
final class LatencySampler {
  /** A prime, so that the samples do not follow a client's cycle of operations. */
  static final int REQUESTS_PER_SAMPLE = 61;

  private final ReplicaLatencies latencies;
  private int requestsUntilSample = 1;

  LatencySampler(ReplicaLatencies latencies) {
    this.latencies = latencies;
  }

  /** Returns {@code responder}, or for a sampled request one that also records the latency. */
  Responder wrapResponder(Request request, Responder responder) {
    return --requestsUntilSample > 0 ? responder : startSample(request, responder);
  }

  Responder wrapResponder(MutableRead read, Responder responder) {
    return --requestsUntilSample > 0 ? responder : startSample(read.createRequest(), responder);
  }

  private Responder startSample(Request request, Responder responder) {
    requestsUntilSample = REQUESTS_PER_SAMPLE;
    long startNanos = System.nanoTime();
    return (requestId, status, affectedCount, record, recordLength) -> {
      latencies.recordSample(request, System.nanoTime() - startNanos);
      responder.respond(requestId, status, affectedCount, record, recordLength);
    };
  }
}
