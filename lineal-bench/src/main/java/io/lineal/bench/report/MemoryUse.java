package io.lineal.bench.report;

import io.lineal.bench.driver.NodeMemory;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The peak memory of each storage node on this machine, by name.
 *
 * @param capBytes the limit on one node's resident size and page cache together, or null
 */
public record MemoryUse(Map<String, NodeMemory> nodes, @Nullable Long capBytes) {
  List<String> findFailedLimits() {
    Long cap = capBytes;
    if (cap == null) {
      return List.of();
    }
    if (nodes.isEmpty()) {
      return List.of("memory: no storage node runs on this machine, so the cap was not checked");
    }
    return nodes.entrySet().stream()
        .filter(node -> node.getValue().getTotalBytes() > cap)
        .map(
            node ->
                String.format(
                    Locale.ROOT,
                    "memory of %s: %,d bytes > %,d bytes",
                    node.getKey(),
                    node.getValue().getTotalBytes(),
                    cap))
        .toList();
  }
}
