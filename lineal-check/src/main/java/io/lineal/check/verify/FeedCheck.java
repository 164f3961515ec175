package io.lineal.check.verify;

import io.lineal.client.ChangeBatch;
import io.lineal.client.ChangeEvent;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** P17: rebuilds the records from a feed that starts with a snapshot, and checks its order. */
public final class FeedCheck {
  private static final String PROPERTY = "P17";

  private final Map<Key, VersionedRecord> records = new HashMap<>();
  private final List<Violation> violations = new ArrayList<>();

  /** The partitions whose first snapshot has ended, and that have not announced another. */
  private final Set<Integer> streamingPartitions = new HashSet<>();

  private long eventCount;
  private long streamedEventCount;
  private long skipCount;

  public void applyBatch(ChangeBatch batch) {
    if (batch.hasSkipped()) {
      streamingPartitions.remove(batch.partition());
      skipCount++;
    }
    batch.getEvents().forEach(event -> applyEvent(event, batch.partition()));
    if (batch.page().current()) {
      streamingPartitions.add(batch.partition());
    }
  }

  public long getEventCount() {
    return eventCount;
  }

  /** Returns the number of events outside snapshots, for which the check excludes gaps. */
  public long getStreamedEventCount() {
    return streamedEventCount;
  }

  public long getSkipCount() {
    return skipCount;
  }

  /** Returns the events that were out of order, and the differences from {@code storedRecords}. */
  public List<Violation> findViolations(Map<Key, VersionedRecord> storedRecords) {
    List<Violation> result = new ArrayList<>(violations);
    result.addAll(
        RecordComparison.findDifferencesFromStore(
            PROPERTY, storedRecords, "the feed's consumer", records));
    return result;
  }

  private void applyEvent(ChangeEvent event, int partition) {
    eventCount++;
    streamedEventCount += event.isSnapshot() ? 0 : 1;
    VersionedRecord previous = records.get(event.getKey());
    long previousVersion = previous == null ? 0 : previous.getVersion();
    if (event.isSnapshot() && streamingPartitions.contains(partition)) {
      violations.add(Violation.of(PROPERTY, "the feed skipped without saying so: " + event));
    }
    if (event.isSnapshot()
        ? event.getVersion() >= previousVersion
        : isSuccessor(event.getVersion(), previousVersion)) {
      records.put(event.getKey(), event.applyTo(previous));
    } else {
      violations.add(
          Violation.of(
              PROPERTY,
              String.format(Locale.ROOT, "the %s follows version %d", event, previousVersion)));
    }
  }

  /** F8: a rebuild raises the version with which a new key starts. */
  private static boolean isSuccessor(long version, long previousVersion) {
    return previousVersion == 0
        ? version % RebuiltTimeline.VERSION_STEP == 1
        : version == previousVersion + 1;
  }
}
