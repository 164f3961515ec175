package io.lineal.server.replica;

import io.lineal.core.spi.Responder;
import io.lineal.frontend.monitor.ReplicaLatencies;
import io.lineal.protocol.MutableRead;
import io.lineal.protocol.Request;
import io.lineal.protocol.Status;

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
    return new Sample(latencies, request, responder, System.nanoTime());
  }

  private record Sample(
      ReplicaLatencies latencies, Request request, Responder target, long startNanos)
      implements Responder {
    @Override
    public void respond(
        long requestId, Status status, int affectedCount, byte[] record, int recordLength) {
      latencies.recordSample(request, System.nanoTime() - startNanos);
      target.respond(requestId, status, affectedCount, record, recordLength);
    }

    @Override
    public Object getClient() {
      return target.getClient();
    }
  }
}
