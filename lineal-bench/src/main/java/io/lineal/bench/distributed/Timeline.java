package io.lineal.bench.distributed;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lineal.bench.generator.Counter;
import io.lineal.bench.generator.LatencyClass;
import io.lineal.bench.generator.Tally;
import java.io.PrintWriter;

/** Writes one line of JSON for each phase that begins and for each second of traffic. */
public record Timeline(PrintWriter output) {
  void addPhase(String phase) {
    writeLine(createLine(System.currentTimeMillis()).put("phase", phase));
  }

  /** Adds the requests that were due in the second before {@code endMillis}. */
  void addSecond(long endMillis, Tally tally) {
    ObjectNode line = createLine(endMillis);
    for (Counter counter : Counter.values()) {
      line.put(counter.getKey(), tally.getCount(counter));
    }
    tally.getErrorCountsByCause().forEach(line.putObject("errors_by_cause")::put);
    ObjectNode latencies = line.putObject("latency_ms");
    for (LatencyClass latencyClass : LatencyClass.values()) {
      if (tally.getCount(latencyClass) > 0) {
        latencies
            .putObject(latencyClass.getKey())
            .put("p50", tally.getPercentileMillis(latencyClass, 50))
            .put("p99", tally.getPercentileMillis(latencyClass, 99))
            .put("max", tally.getPercentileMillis(latencyClass, 100));
      }
    }
    writeLine(line);
  }

  private static ObjectNode createLine(long millis) {
    return JsonNodeFactory.instance.objectNode().put("time", millis / 1000.0);
  }

  private void writeLine(ObjectNode line) {
    output.println(line);
    output.flush();
  }
}
