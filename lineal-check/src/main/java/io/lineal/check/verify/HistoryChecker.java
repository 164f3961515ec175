package io.lineal.check.verify;

import io.lineal.check.history.Call;
import io.lineal.check.history.History;
import io.lineal.check.history.KeyClass;
import io.lineal.check.history.Response;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks a history against every promise in docs/guarantees.md. */
public final class HistoryChecker {
  private static final int MIN_SUCCESS_COUNT = 10;
  private static final double MIN_SUCCESS_RATIO = 0.25;

  /** About half of all writes are acknowledged, because many have a condition that fails. */
  private static final int MIN_SENT_WRITE_COUNT = 80;

  private HistoryChecker() {}

  public static List<Violation> findViolations(History history) {
    List<Violation> violations = new ArrayList<>();
    AuditCheck audit = new AuditCheck(history, violations::add);
    SiteCheck sites = new SiteCheck(history, violations::add);
    for (List<Call> calls :
        history.calls().stream().collect(Collectors.groupingBy(Call::getKey)).values()) {
      Timeline timeline = new Timeline(sites.normalizeCalls(calls));
      new VersionCheck(timeline, violations::add).checkKey();
      new ContentCheck(timeline, violations::add).checkKey();
      new OrderCheck(timeline, violations::add).checkKey();
      new PipelineCheck(timeline, violations::add).checkKey();
      new ConditionCheck(timeline, violations::add).checkKey();
      audit.checkKey(timeline);
    }
    audit.checkReplicas();
    sites.checkAvailability();
    new IsolationCheck(history, violations::add).checkCuts();
    new HashCheck(history, violations::add).checkKeys();
    new MajorityCheck(history, violations::add).checkWrites();
    new OutageCheck(history, violations::add).checkGaps();
    new RestartCheck(history, violations::add).checkCalls();
    new SiteChangeCheck(history).checkCalls(violations::add);
    MastershipCheck mastership = new MastershipCheck(history, violations::add);
    mastership.checkMoves();
    mastership.checkFailoverScaling();
    return violations;
  }

  /**
   * Returns true if each interface has sent enough writes to be judged, whatever their outcomes.
   */
  public static boolean hasEnoughWrites(List<Call> calls) {
    Map<Call.Protocol, Long> writeCounts =
        calls.stream()
            .filter(call -> call.batchId() == 0)
            .filter(call -> !call.request().isRead() && KeyClass.HOT.containsKey(call.getKey()))
            .collect(Collectors.groupingBy(Call::protocol, Collectors.counting()));
    return Stream.of(Call.Protocol.values())
        .allMatch(protocol -> writeCounts.getOrDefault(protocol, 0L) >= MIN_SENT_WRITE_COUNT);
  }

  /** Returns the counts of the kinds of call without which {@code history} proves too little. */
  public static Map<String, Long> countRequiredCalls(History history) {
    Map<Boolean, Long> batchCounts =
        history.calls().stream()
            .filter(call -> call.batchId() != 0 && call.hasVersion())
            .collect(
                Collectors.groupingBy(
                    Call::batchId, Collectors.mapping(Call::getKey, Collectors.toSet())))
            .values()
            .stream()
            .collect(Collectors.partitioningBy(keys -> keys.size() > 1, Collectors.counting()));
    Map<String, Long> counts = new LinkedHashMap<>();
    counts.put("successful_multi_reads", batchCounts.getOrDefault(true, 0L));
    counts.put("successful_pipelines", batchCounts.getOrDefault(false, 0L));
    counts.put("successful_hash_commands", countSuccessfulCommands(history, KeyClass.HASH));
    if (history.format() > 2) {
      counts.put("successful_counter_writes", countSuccessfulCommands(history, KeyClass.COUNTER));
    }
    counts.putAll(new SiteChangeCheck(history).countCalls());
    return counts;
  }

  /** The final read of a counter does not count. */
  private static long countSuccessfulCommands(History history, KeyClass keyClass) {
    return history.hashCalls().stream()
        .filter(
            call -> call.outcome() == Response.Outcome.OK && keyClass.containsKey(call.getKey()))
        .filter(call -> keyClass == KeyClass.HASH || !call.words().getFirst().equals("HGETALL"))
        .count();
  }

  /** Returns the reasons why the absence of violations in {@code history} would prove nothing. */
  public static List<String> findCoverageProblems(History history) {
    List<String> problems = new ArrayList<>();
    for (Call.Protocol protocol : Call.Protocol.values()) {
      List<Call> calls =
          history.calls().stream()
              .filter(call -> call.batchId() == 0)
              .filter(
                  call -> call.protocol() == protocol && KeyClass.HOT.containsKey(call.getKey()))
              .toList();
      long readCount = calls.stream().filter(Call::isSuccessfulRead).count();
      long writeCount = calls.stream().filter(Call::isAcknowledgedWrite).count();
      if (Math.min(readCount, writeCount) < MIN_SUCCESS_COUNT
          || readCount + writeCount < MIN_SUCCESS_RATIO * calls.size()) {
        problems.add(
            String.format(
                Locale.ROOT,
                "too few %s calls on hot keys succeeded: %d reads and %d writes of %d calls",
                protocol,
                readCount,
                writeCount,
                calls.size()));
      }
    }
    countRequiredCalls(history)
        .forEach(
            (name, count) -> {
              if (count == 0 && history.format() > 1) {
                problems.add("the run has no " + name.replace('_', ' '));
              }
            });
    if (history.faults().isEmpty()) {
      problems.add("no fault was injected");
    }
    if (history.audits().isEmpty()) {
      problems.add("no replica was audited");
    }
    return problems;
  }
}
