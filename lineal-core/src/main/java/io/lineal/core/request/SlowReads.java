package io.lineal.core.request;

import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.spi.Responder;
import io.lineal.core.spi.SlowRequest;
import io.lineal.core.spi.WaitCause;
import io.lineal.protocol.MutableRead;
import io.lineal.protocol.ReadRequest;
import java.util.Map;

/** Reports the slow reads that have waited without a {@link Call}. */
final class SlowReads {
  private SlowReads() {}

  /** Returns {@code responder}, or after a long wait one that also reports {@code read}. */
  static Responder reportIfSlow(
      ReplicaRuntime runtime,
      MutableRead read,
      WaitCause cause,
      long waitNanos,
      Responder responder) {
    if (waitNanos < SlowRequest.THRESHOLD_NANOS) {
      return responder;
    }
    ReadRequest request = read.createRequest();
    return (requestId, status, affectedCount, record, recordLength) -> {
      runtime
          .slowRequestListener()
          .accept(
              new SlowRequest(
                  request,
                  responder.getClient(),
                  status,
                  runtime.getSite(),
                  SlowRequest.NO_SITE,
                  waitNanos,
                  Map.of(cause, waitNanos)));
      responder.respond(requestId, status, affectedCount, record, recordLength);
    };
  }
}
