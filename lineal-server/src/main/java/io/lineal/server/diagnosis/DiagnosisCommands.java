package io.lineal.server.diagnosis;

import io.lineal.config.Units;
import io.lineal.frontend.diagnosis.KeyFilter;
import io.lineal.frontend.diagnosis.RequestDiagnostics;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.security.AccessPolicy;
import io.lineal.security.Right;
import io.lineal.status.MonitoringStatus.Verification;
import io.lineal.status.StatusJson;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The commands that need the read right. See docs/wire-protocol.md. */
public record DiagnosisCommands(
    RequestDiagnostics diagnostics,
    MonitoringEvents events,
    int partitionCount,
    Function<Key, CompletableFuture<Boolean>> presenceReader) {
  private static final String LIST_HOT_KEYS = "list-hot-keys";
  private static final String LIST_SLOW_REQUESTS = "list-slow-requests";
  private static final Map<String, Integer> ARGUMENT_COUNTS =
      Map.of(LIST_HOT_KEYS, 1, LIST_SLOW_REQUESTS, 2, "report-verification", 4);

  public static boolean isCommand(List<String> words) {
    return !words.isEmpty() && ARGUMENT_COUNTS.containsKey(words.getFirst());
  }

  /** Returns the result as JSON. Blocks, and refuses with an {@link IllegalArgumentException}. */
  public String runCommand(List<String> words, AccessPolicy policy) {
    policy.checkRight(Right.READ);
    int expectedCount = ARGUMENT_COUNTS.getOrDefault(words.getFirst(), 0);
    Limits.checkRange("the argument count", words.size() - 1, expectedCount, expectedCount);
    KeyFilter filter = new KeyFilter(policy, presenceReader);
    return StatusJson.format(
        switch (words.getFirst()) {
          case LIST_HOT_KEYS ->
              filter.listHotKeys(diagnostics.getHotKeys(), parseLimit(words)).join();
          case LIST_SLOW_REQUESTS ->
              filter
                  .listSlowRequests(
                      diagnostics.getSlowRequests(),
                      parseLimit(words),
                      Units.parseInteger(words.get(2)))
                  .join();
          default -> reportVerification(words, policy);
        });
  }

  private Verification reportVerification(List<String> words, AccessPolicy policy) {
    policy.checkDigests();
    // The node cannot check the result, and a false one would hide replicas that differ.
    policy.checkAdminCommand(words);
    int partition = Units.parseInteger(words.get(1));
    Limits.checkRange("the partition", partition, 0, partitionCount - 1);
    Verification result =
        new Verification(
            partition,
            System.currentTimeMillis(),
            Long.parseUnsignedLong(words.get(2)),
            Units.parseBoolean(words.get(3)),
            Units.parseBoolean(words.get(4)));
    events.setVerification(result);
    return result;
  }

  private static int parseLimit(List<String> words) {
    int limit = Units.parseInteger(words.get(1));
    Limits.checkRange("the limit", limit, 1, RequestDiagnostics.MAX_LIMIT);
    return limit;
  }
}
