package io.lineal.simulator;

import static io.lineal.simulator.Violation.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.alias.Outcome;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.alias.AliasChange;
import io.lineal.protocol.alias.Aliases;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** I1 to I6: checks each commit of a record or an entry, and the result of each operation. */
final class AliasChecker {
  private final Timelines timelines;
  private final List<Key> keys;
  private final List<String> aliases;
  private final Map<Long, CheckedWrite> writesById = new HashMap<>();
  private final List<Interval> openIntervals = new ArrayList<>();

  /** A client's write, across all its attempts. */
  static final class CheckedWrite {
    final WriteRequest request;
    private int openAttemptCount;
    private @Nullable Commit commit;
    private @Nullable Outcome recordedOutcome;

    private CheckedWrite(WriteRequest request) {
      this.request = request;
    }
  }

  /** The holders that each alias has had during an operation. No holder is an empty one. */
  static final class Interval {
    private final Map<String, Set<Optional<Key>>> holders = new HashMap<>();
    private boolean startedAfterCommit;

    private Set<Optional<Key>> getHolders(String alias) {
      return holders.computeIfAbsent(alias, _ -> new HashSet<>());
    }
  }

  AliasChecker(Timelines timelines, List<Key> keys, List<String> aliases) {
    this.timelines = timelines;
    this.keys = keys;
    this.aliases = aliases;
    timelines.setCommitListener(this::checkCommit);
  }

  /** Decodes the list without the product's code. */
  static List<String> listAliases(Version version) {
    String text = version.fields().get("\0lineal:aliases");
    return text == null ? List.of() : text.lines().skip(1).toList();
  }

  Optional<Key> findOwner(String alias) {
    return timelines.getLatest(Aliases.createEntryKey(alias)).fields().values().stream()
        .map(text -> Key.of(text.substring(text.indexOf('\n') + 1)))
        .findFirst();
  }

  Optional<Key> findHolder(String alias) {
    return findOwner(alias).filter(key -> listAliases(timelines.getLatest(key)).contains(alias));
  }

  CheckedWrite registerWrite(WriteRequest request) {
    return writesById.computeIfAbsent(request.writeId(), _ -> new CheckedWrite(request));
  }

  Interval startInterval() {
    Interval interval = new Interval();
    openIntervals.add(interval);
    recordHolders();
    return interval;
  }

  Interval startAttempt(CheckedWrite write) {
    write.openAttemptCount++;
    Interval interval = startInterval();
    interval.startedAfterCommit = write.commit != null;
    return interval;
  }

  private void recordHolders() {
    for (String alias : aliases) {
      Optional<Key> holder = findHolder(alias);
      openIntervals.forEach(interval -> interval.getHolders(alias).add(holder));
    }
  }

  private void checkCommit(Key key, Commit commit) {
    for (Key listingKey : keys) {
      for (String alias : listAliases(timelines.getLatest(listingKey))) {
        require(
            findOwner(alias).equals(Optional.of(listingKey)) || hasLostWrites(),
            "alias lost",
            "%s lists %s, whose entry names %s",
            listingKey,
            alias,
            findOwner(alias));
      }
    }
    recordHolders();
    CheckedWrite write =
        commit.write == null ? null : writesById.get(commit.write.request.writeId());
    if (write != null && commit.previous != null) {
      checkEffect(write, commit, commit.previous.released ? Commit.NEVER_EXISTED : commit.previous);
      write.commit = commit;
    } else if (commit.write != null && commit.previous != null && keys.contains(key)) {
      List<String> listed = listAliases(commit.version);
      require(
          listed.isEmpty() || listed.equals(listAliases(commit.previous.version)),
          "aliases changed by another write",
          "%s",
          commit);
    }
  }

  private void checkEffect(CheckedWrite write, Commit commit, Commit previous) {
    WriteRequest request = write.request;
    require(write.commit == null || hasLostWrites(), "at most once", "%s", commit);
    require(
        write.openAttemptCount > 0 && (write.recordedOutcome == null || hasLostWrites()),
        "refused write applied",
        "%s",
        commit);
    require(
        request.isConditionMet(previous.version.number(), previous.version.isPresent()),
        "condition ignored",
        "%s after %s",
        commit,
        previous);
    AliasChange change = AliasChange.parse(request.fields());
    Set<String> expected =
        new TreeSet<>(
            request.operation() == Operation.REPLACE ? List.of() : listAliases(previous.version));
    expected.addAll(change.added());
    expected.removeAll(change.removed());
    Map<String, String> fields = new HashMap<>(commit.version.fields());
    Map<String, String> expectedFields = new HashMap<>(previous.version.apply(request, 0).fields());
    Stream.of(fields, expectedFields)
        .forEach(map -> map.keySet().removeIf(name -> name.startsWith("\0")));
    require(
        listAliases(commit.version).equals(List.copyOf(expected)) && fields.equals(expectedFields),
        "wrong aliases or fields",
        "%s; expected %s and %s",
        commit,
        expected,
        expectedFields);
  }

  void checkOutcome(CheckedWrite write, Interval interval, Outcome outcome, int site) {
    openIntervals.remove(interval);
    Status status = outcome.status();
    if (status == Status.UNKNOWN || hasLostWrites() || isFenced(site)) {
      return;
    }
    checkRecordedOutcome(write, outcome);
    if (status == Status.OK) {
      require(
          write.commit != null
              && write.commit.version.number() == RecordFormat.getVersion(outcome.record(), 0),
          "acknowledged but not committed",
          "it committed %s",
          String.valueOf(write.commit));
      return;
    }
    require(
        --write.openAttemptCount > 0 || write.commit == null,
        "refused write applied",
        "%s got %s",
        String.valueOf(write.commit),
        status);
    require(
        !interval.startedAfterCommit || !new Reply(status, 0, outcome.record()).isFinal(),
        "duplicate not detected",
        "%s got %s",
        String.valueOf(write.commit),
        status);
    if (status == Status.ALIAS_TAKEN && write.request.stamp() == null) {
      String alias = new String(outcome.record(), UTF_8);
      require(
          AliasChange.parse(write.request.fields()).added().contains(alias)
              && interval.getHolders(alias).stream()
                  .flatMap(Optional::stream)
                  .anyMatch(holder -> !holder.equals(write.request.key())),
          "free alias reported as taken",
          "%s had the holders %s",
          alias,
          interval.getHolders(alias));
    }
    if (status == Status.CONDITION_FAILED) {
      Version version = timelines.checkHeader(write.request.key(), outcome.record());
      require(
          !write.request.isConditionMet(version.number(), version.isPresent()),
          "wrong CONDITION_FAILED",
          "at %s",
          version);
    }
  }

  /** T7: every attempt with an idempotency key gets the first result. */
  private static void checkRecordedOutcome(CheckedWrite write, Outcome outcome) {
    if (!write.request.isRecordedAs(outcome.status())) {
      return;
    }
    Outcome first = write.recordedOutcome == null ? outcome : write.recordedOutcome;
    write.recordedOutcome = first;
    require(
        describeResult(first).equals(describeResult(outcome)),
        "repeat got another result",
        "%s after %s",
        describeResult(outcome),
        describeResult(first));
  }

  private static String describeResult(Outcome outcome) {
    return outcome.status()
        + " "
        + (outcome.status() == Status.ALIAS_TAKEN
            ? new String(outcome.record(), UTF_8)
            : String.valueOf(RecordFormat.getVersion(outcome.record(), 0)));
  }

  /** I6: a lookup at {@code LATEST} is linearizable. */
  void checkLookup(String alias, Interval interval, Optional<Key> result, int site) {
    require(
        interval.getHolders(alias).contains(result) || hasLostWrites() || isFenced(site),
        "wrong lookup",
        "%s gave %s; its holders were %s",
        alias,
        result,
        interval.getHolders(alias));
  }

  void endInterval(Interval interval) {
    openIntervals.remove(interval);
  }

  private boolean isFenced(int site) {
    return timelines.takeoverChecker.isTakenOver(site);
  }

  /** I8: returns true once a takeover or a rebuild has given up a write of a record or an entry. */
  boolean hasLostWrites() {
    return Stream.concat(keys.stream(), aliases.stream().map(Aliases::createEntryKey))
        .map(timelines::getTimeline)
        .anyMatch(
            timeline ->
                timeline.getCommits().stream()
                    .anyMatch(
                        commit ->
                            !commit.isReissue() && !timeline.getLatest().descendsFrom(commit)));
  }
}
