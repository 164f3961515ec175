package io.lineal.server.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.lineal.client.Write;
import io.lineal.frontend.monitor.ReplicaLatencies;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Request;
import io.lineal.protocol.Status;
import io.lineal.status.LatencyHistogram;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LatencySamplerTest {
  private static final Key KEY = Key.of("key");

  @Test
  void repeatingOperationsAreSampledEquallyAndAllAreAnswered() {
    List<Request> cycle =
        List.of(
            new ReadRequest(1, KEY, 0, ReadLevel.ANY, 0),
            new ReadRequest(2, KEY, 0, ReadLevel.MONOTONIC, 0),
            new ReadRequest(3, KEY, 0, ReadLevel.LATEST, 0),
            Write.delete().toRequest(4, KEY, 0, 4));
    ReplicaLatencies latencies = new ReplicaLatencies("site", "node");
    LatencySampler sampler = new LatencySampler(latencies);
    List<Long> answeredIds = new ArrayList<>();
    for (int round = 0; round < LatencySampler.REQUESTS_PER_SAMPLE; round++) {
      for (Request request : cycle) {
        sampler
            .wrapResponder(request, (requestId, _, _, _, _) -> answeredIds.add(requestId))
            .respond(request.requestId(), Status.OK, 0, Bytes.EMPTY, 0);
      }
    }
    assertThat(answeredIds).hasSize(cycle.size() * LatencySampler.REQUESTS_PER_SAMPLE);
    assertThat(latencies.getHistograms())
        .extracting(LatencyHistogram::operation, LatencyHistogram::count)
        .containsExactly(tuple("read", 2L), tuple("read_latest", 1L), tuple("write", 1L));
  }
}
