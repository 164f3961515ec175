package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.Violation.require;
import static java.util.Objects.requireNonNull;

import io.lineal.core.format.Change;
import io.lineal.core.format.ChangeReader;
import io.lineal.core.format.LogEntry;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Each key's committed writes in version order, taken from the logs as their entries commit. */
final class Timelines {
  private final Environment environment;
  private final int siteCount;
  private final Map<Long, Write> writesById = new HashMap<>();
  private final Map<Key, Timeline> timelines = new TreeMap<>();

  private final class Timeline {
    final List<Version> versions = new ArrayList<>(List.of(Version.NEVER_EXISTED));
    final List<byte[]> encodedFields = new ArrayList<>(List.of(Bytes.EMPTY));

    /** For each site, the highest version that its queue alone can reproduce. */
    final long[] loggedVersions = new long[siteCount];
  }

  Timelines(Environment environment, int siteCount) {
    this.environment = environment;
    this.siteCount = siteCount;
  }

  Write registerWrite(WriteRequest request) {
    Write write = new Write(request);
    writesById.put(request.writeId(), write);
    return write;
  }

  Write getWrite(long writeId) {
    return requireNonNull(writesById.get(writeId), "no client sent this write ID");
  }

  long countUnacknowledgedCommits() {
    return writesById.values().stream()
        .filter(write -> write.isCommitted() && !write.acknowledged)
        .count();
  }

  Collection<Key> getKeys() {
    return List.copyOf(timelines.keySet());
  }

  Version getLatest(Key key) {
    return getTimeline(key).versions.getLast();
  }

  Version getVersion(Key key, long number) {
    long latest = getLatest(key).number();
    require(
        0 <= number && number <= latest,
        "uncommitted version",
        "%s has version %d; the latest committed is %d",
        key,
        number,
        latest);
    return getTimeline(key).versions.get((int) number);
  }

  /** Returns true if the queue of {@code site} alone can reproduce the version or a later one. */
  boolean isLogged(int site, Key key, long version) {
    return getTimeline(key).loggedVersions[site] >= version;
  }

  long countSitesWith(Key key, long version) {
    return IntStream.range(0, siteCount).filter(site -> isLogged(site, key, version)).count();
  }

  /** Checks that {@code header} is that of a committed version, and returns that version. */
  Version checkHeader(Key key, byte[] header) {
    Version version = getVersion(key, RecordFormat.getVersion(header, 0));
    require(
        RecordFormat.getMasterSite(header, 0) == version.masterSite(),
        "wrong master",
        "%s names site %d; expected %s",
        key,
        RecordFormat.getMasterSite(header, 0),
        version);
    return version;
  }

  /** Checks that a stored or returned record equals the fold of its timeline. */
  Version checkRecord(Key key, byte[] record) {
    Version version = checkHeader(key, record);
    byte[] expected = getTimeline(key).encodedFields.get((int) version.number());
    require(
        RecordFormat.isPresent(record, 0) == version.isPresent()
            && Arrays.equals(
                record, RecordFormat.HEADER_BYTES, record.length, expected, 0, expected.length),
        "wrong value",
        "%s differs from %s",
        key,
        version);
    return version;
  }

  void recordEntry(int site, byte[] entry) {
    for (ChangeReader changes = LogEntry.parse(entry).readChanges(); changes.hasNext(); ) {
      Change change = changes.next();
      if (change.getKind() == Change.Kind.COPY_END) {
        environment.trace("site %d commits the end of a copy %s", site, change.getCopyVectors());
        environment.count(Coverage.CHECKPOINT_COPY);
        continue;
      }
      Key key = change.getKey();
      long version = change.getVersion();
      environment.trace(
          "site %d commits %s of %s version %d (%d:%d), next master %d",
          site,
          change.getKind(),
          key,
          version,
          change.getOrigin(),
          change.getSequence(),
          change.getNextMasterSite());
      if (change.isMutation() && change.getOrigin() == site) {
        extendTimeline(key, change);
      }
      getVersion(key, version);
      long[] loggedVersions = getTimeline(key).loggedVersions;
      if (change.getKind() != Change.Kind.DELTA || loggedVersions[site] == version - 1) {
        loggedVersions[site] = Math.max(loggedVersions[site], version);
      }
    }
  }

  private void extendTimeline(Key key, Change mutation) {
    Write write = getWrite(mutation.getWriteId());
    require(write.request.key().equals(key), "wrong key", "%s changed %s", write, key);
    Version previous = getLatest(key);
    checkCommit(write, mutation, previous);
    Version version = previous.apply(write.request, mutation.getNextMasterSite());
    write.version = version.number();
    Timeline timeline = getTimeline(key);
    timeline.versions.add(version);
    timeline.encodedFields.add(version.isPresent() ? version.encodeFields() : Bytes.EMPTY);
    environment.count(Coverage.MOVE, version.masterSite() == previous.masterSite() ? 0 : 1);
  }

  private static void checkCommit(Write write, Change mutation, Version previous) {
    WriteRequest request = write.request;
    int site = mutation.getOrigin();
    require(
        mutation.getVersion() == previous.number() + 1 && site == previous.masterSite(),
        "one write per version",
        "site %d committed %s as version %d after %s",
        site,
        write,
        mutation.getVersion(),
        previous);
    require(
        !write.isCommitted(), "at most once", "%s already has version %d", write, write.version);
    require(write.openAttemptCount > 0, "refused write applied", "%s was refused", write);
    require(
        request.isConditionMet(previous.number(), previous.isPresent()),
        "condition ignored",
        "%s committed after %s",
        write,
        previous);
    require(
        request.masterSite() == WriteRequest.AUTOMATIC_MASTER
            || request.masterSite() == mutation.getNextMasterSite(),
        "wrong master",
        "%s moved the record to site %d",
        write,
        mutation.getNextMasterSite());
    long orderedMillis = mutation.getCommitTimeMillis() - Configuration.getWallOriginMillis(site);
    require(
        orderedMillis <= request.deadlineNanos() / MILLISECOND,
        "ordered after the deadline",
        "%s was ordered at %d ms; its deadline is %d ms",
        write,
        orderedMillis,
        request.deadlineNanos() / MILLISECOND);
  }

  private Timeline getTimeline(Key key) {
    return timelines.computeIfAbsent(key, _ -> new Timeline());
  }
}
