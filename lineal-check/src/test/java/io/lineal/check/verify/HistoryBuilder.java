package io.lineal.check.verify;

import io.lineal.check.history.Call;
import io.lineal.check.history.Call.Protocol;
import io.lineal.check.history.HashCall;
import io.lineal.check.history.History;
import io.lineal.check.history.KeyClass;
import io.lineal.check.history.LostRange;
import io.lineal.check.history.Request;
import io.lineal.check.history.Request.Level;
import io.lineal.check.history.Response;
import io.lineal.check.history.Response.Outcome;
import io.lineal.cluster.fault.Fault;
import io.lineal.verify.PartitionReport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Builds a history of consecutive calls, one per second. Call IDs count from 1. */
final class HistoryBuilder {
  static final String KEY = KeyClass.HOT.createKey("run", 0);
  private static final long SECOND = 1_000_000_000;

  private final List<Call> calls = new ArrayList<>();
  private final List<Fault> faults = new ArrayList<>();
  private final List<PartitionReport> audits = new ArrayList<>();
  private final Set<Integer> copiedSites = new HashSet<>();
  private final List<HashCall> hashCalls = new ArrayList<>();
  private final List<LostRange> lostRanges = new ArrayList<>();
  private Protocol protocol = Protocol.JAVA;
  private long batchId;
  private int site;
  private long sessionId;
  private long nowNanos;

  static Request createUpdate(String... fields) {
    return Request.createUpdate(KEY, List.of(fields), List.of());
  }

  HistoryBuilder useSite(int value) {
    site = value;
    return this;
  }

  HistoryBuilder useSession(long value) {
    sessionId = value;
    return this;
  }

  /** The following calls start and end together. */
  HistoryBuilder startBatch(Protocol value) {
    protocol = value;
    batchId = calls.size() + 1L;
    return this;
  }

  HistoryBuilder endBatch() {
    batchId = 0;
    return advanceClock(1000);
  }

  /** {@code command} has no key. */
  HistoryBuilder addHashCall(String command, Outcome outcome, String reply) {
    List<String> words = new ArrayList<>(List.of(command.split(" ", -1)));
    words.add(1, KeyClass.HASH.createKey("run", 0));
    hashCalls.add(new HashCall(site, words, nowNanos, nowNanos + SECOND / 2, outcome, reply));
    return advanceClock(1000);
  }

  HistoryBuilder advanceClock(long millis) {
    nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
    return this;
  }

  HistoryBuilder addCall(Request request, Response response) {
    return addCall(request, response, /* durationMillis= */ 500);
  }

  HistoryBuilder addCall(Request request, Response response, long durationMillis) {
    calls.add(
        new Call(
            calls.size() + 1,
            sessionId,
            protocol,
            site,
            "node-" + site,
            request,
            nowNanos,
            nowNanos + TimeUnit.MILLISECONDS.toNanos(durationMillis),
            response,
            batchId));
    nowNanos += batchId == 0 ? SECOND : 0;
    return this;
  }

  HistoryBuilder addWrite(Request request, long version) {
    return addCall(request, Response.createForWrite(Outcome.OK, version, 0));
  }

  HistoryBuilder addFailure(Request request, Outcome outcome) {
    return addCall(request, Response.createFailure(outcome, ""));
  }

  HistoryBuilder addRead(Level level, long version, Map<String, Long> fields) {
    return addCall(Request.createRead(KEY, level, 0), Response.createForRead(version, 0, fields));
  }

  /** Adds a read of a record that has only the writer field. */
  HistoryBuilder addRead(Level level, long version, long writerId) {
    return addRead(level, version, Map.of(Request.WRITER_FIELD, writerId));
  }

  /** Adds a fault at the current site, which starts now. */
  HistoryBuilder addFault(Fault.Kind kind, long durationMillis, long recordCount) {
    faults.add(
        new Fault(
            kind,
            "node-" + site,
            site,
            nowNanos,
            nowNanos + TimeUnit.MILLISECONDS.toNanos(durationMillis),
            recordCount));
    return this;
  }

  HistoryBuilder addAudit(long laggingKeyCount, long differingKeyCount) {
    audits.add(
        new PartitionReport(
            0, 2, 1, laggingKeyCount, differingKeyCount, 0, List.of(), Set.of(), Map.of()));
    return this;
  }

  /** Reports that the current site's writes from now on may be lost. */
  HistoryBuilder addLostRange() {
    lostRanges.add(new LostRange(site, 0, 1, nowNanos));
    return this;
  }

  HistoryBuilder addCopy() {
    copiedSites.add(site);
    return this;
  }

  History build() {
    return new History(
        History.FORMAT_VERSION, faults, copiedSites, audits, calls, hashCalls, lostRanges);
  }

  List<String> findViolatedProperties() {
    return HistoryChecker.findViolations(build()).stream().map(Violation::property).toList();
  }
}
