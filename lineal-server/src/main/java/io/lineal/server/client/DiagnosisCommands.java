package io.lineal.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.config.Units;
import io.lineal.frontend.diagnosis.KeyFilter;
import io.lineal.frontend.diagnosis.RequestDiagnostics;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Slots;
import io.lineal.security.AccessPolicy;
import io.lineal.server.diagnosis.MonitoringEvents;
import io.lineal.server.replica.DigestComputations;
import io.lineal.server.replica.ReplicaRunner;
import io.lineal.status.DigestProgress;
import io.lineal.status.MonitoringStatus.Verification;
import io.lineal.status.StatusJson;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The commands that need the read right. See docs/wire-protocol.md. */
public record DiagnosisCommands(
    RequestDiagnostics diagnostics,
    MonitoringEvents events,
    int partitionCount,
    Function<Key, CompletableFuture<Boolean>> presenceReader,
    IntFunction<@Nullable ReplicaRunner> replicaOfSlot) {
  private static final int MAX_DIGEST_ID_LENGTH = 64;
  private static final String LIST_HOT_KEYS = "list-hot-keys";
  private static final String LIST_SLOW_REQUESTS = "list-slow-requests";
  private static final Map<String, Integer> ARGUMENT_COUNTS =
      Map.of(
          LIST_HOT_KEYS,
          1,
          LIST_SLOW_REQUESTS,
          2,
          "report-verification",
          4,
          DigestProgress.COMMAND,
          4);

  public static boolean isCommand(List<String> words) {
    return !words.isEmpty() && ARGUMENT_COUNTS.containsKey(words.getFirst());
  }

  /** Returns the result as JSON. Blocks, and refuses with an {@link IllegalArgumentException}. */
  public String runCommand(List<String> words, AccessPolicy policy) {
    if (words.getFirst().startsWith("list-")) {
      policy.checkKeyListing();
    } else {
      policy.checkDigests();
    }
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
          case DigestProgress.COMMAND -> continueSlotDigests(words);
          default -> reportVerification(words, policy);
        });
  }

  private DigestProgress continueSlotDigests(List<String> words) {
    int partition = parsePartition(words);
    Limits.checkRange("the length of the ID", words.get(2).length(), 1, MAX_DIGEST_ID_LENGTH);
    int maxKeyCount = Units.parseInteger(words.get(4));
    Limits.checkRange("the key count", maxKeyCount, 1, Integer.MAX_VALUE);
    ReplicaRunner replica = replicaOfSlot.apply(Slots.getFirstSlot(partition, partitionCount));
    if (replica == null) {
      throw new IllegalStateException("the node runs no replica of partition " + partition);
    }
    return replica
        .submitDigestStep(
            new DigestComputations.Step(words.get(2), words.get(3).getBytes(UTF_8), maxKeyCount))
        .orTimeout(Limits.DEFAULT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }

  private int parsePartition(List<String> words) {
    int partition = Units.parseInteger(words.get(1));
    Limits.checkRange("the partition", partition, 0, partitionCount - 1);
    return partition;
  }

  private Verification reportVerification(List<String> words, AccessPolicy policy) {
    // The node cannot check the result, and a false one would hide replicas that differ.
    policy.checkAdminCommand(words);
    Verification result =
        new Verification(
            parsePartition(words),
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
