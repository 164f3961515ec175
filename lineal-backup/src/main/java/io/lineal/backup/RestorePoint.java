package io.lineal.backup;

import io.lineal.client.VersionedRecord;
import io.lineal.core.format.LoadPart;
import io.lineal.encryption.Keyring;
import io.lineal.encryption.MasterKey;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.SiteNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The records that a backup holds at one time, or at its end. It needs no cluster. */
public final class RestorePoint {
  /** Partitions that are read together, so that their records load several threads of a cluster. */
  private static final int GROUP_PARTITION_COUNT = 8;

  private static final long BUCKET_BYTES = 32 << 20;

  private final BackupDirectory directory;

  /** One for each part of a divided backup, or else only one. */
  private final List<List<Increment>> chains;

  /** The first of {@code chains}. Only an undivided backup is restored in several passes. */
  private final List<Increment> chain;

  /** The part of {@code chain} that is read. */
  private final List<Increment> increments;

  private final @Nullable Instant time;
  private final Keyring keyring;

  /** Receives each record or tombstone once, with its version in the old cluster. */
  public interface Visitor {
    void visitRecord(VersionedRecord record) throws IOException;
  }

  /** Receives the changes to a record that precedes the point's first increment. */
  interface ChangeVisitor {
    void visitChanges(Key key, FieldChanges changes) throws IOException;
  }

  private RestorePoint(
      BackupDirectory directory,
      List<List<Increment>> chains,
      int skippedCount,
      @Nullable Instant time,
      Keyring keyring) {
    this.keyring = keyring;
    this.directory = directory;
    this.chains = chains;
    this.chain = chains.getFirst();
    this.increments = chain.subList(skippedCount, chain.size());
    this.time = time;
  }

  /**
   * Selects the increments that {@code time} needs, or those of the backup's end if it is null.
   *
   * @throws IOException if the chain is broken, or does not cover {@code time}
   */
  public static RestorePoint select(Path root, @Nullable Instant time) throws IOException {
    return select(root, time, /* incrementNumber= */ null);
  }

  /** If {@code incrementNumber} is not null, the point is in that increment or at its end. */
  public static RestorePoint select(
      Path root, @Nullable Instant time, @Nullable Integer incrementNumber) throws IOException {
    return select(root, time, incrementNumber, /* run= */ null);
  }

  /** {@code run} selects the increments of a divided backup, whose numbers can differ by part. */
  public static RestorePoint select(
      Path root, @Nullable Instant time, @Nullable Integer incrementNumber, @Nullable String run)
      throws IOException {
    BackupDirectory directory = new BackupDirectory(root);
    int partCount = directory.findPartCount();
    if (partCount > 0 && incrementNumber != null) {
      throw new IllegalArgumentException(root + " is divided; pass --run instead of --increment");
    }
    if (partCount > 0) {
      return new RestorePoint(
          directory,
          PartChains.selectChains(directory, partCount, time, run),
          /* skippedCount= */ 0,
          time,
          Keyring.createEmpty());
    }
    if (run != null) {
      throw new IllegalArgumentException(
          root + " is not divided; pass --increment instead of --run");
    }
    int lastNumber = directory.findLastNumber();
    if (lastNumber == 0) {
      throw new IOException(root + " holds no finished backup");
    }
    int number = incrementNumber == null ? lastNumber : incrementNumber;
    if (time != null) {
      List<Increment> candidates =
          incrementNumber == null
              ? directory.readIntactManifests()
              : List.of(Increment.read(directory.getIncrementDirectory(number)));
      number = findIncrement(root, candidates, time).getNumber();
    }
    List<Increment> chain = directory.readChain(number);
    directory.checkUndivided(chain.getLast());
    return new RestorePoint(
        directory, List.of(chain), /* skippedCount= */ 0, time, Keyring.createEmpty());
  }

  /** Returns this point with the keys of an encrypted backup. It throws if one is missing. */
  public RestorePoint withKeyring(Keyring newKeyring) throws IOException {
    for (Increment increment : chains.stream().flatMap(List::stream).toList()) {
      String keyId = increment.manifest().masterKey();
      if (keyId != null) {
        var _ = newKeyring.getKey(MasterKey.parseId(keyId), increment.directory().toString());
      }
    }
    return new RestorePoint(directory, chains, chain.size() - increments.size(), time, newKeyring);
  }

  private boolean isEncrypted() {
    return chains.stream()
        .flatMap(List::stream)
        .anyMatch(increment -> increment.manifest().masterKey() != null);
  }

  static Increment findIncrement(Path root, List<Increment> candidates, Instant time)
      throws IOException {
    List<Increment> matches =
        candidates.stream().filter(increment -> increment.manifest().coversTime(time)).toList();
    if (matches.isEmpty()) {
      throw new IOException(
          "%s cannot be restored to %s; it covers %s"
              .formatted(root, time, formatRanges(candidates)));
    }
    // Consecutive ranges share only their boundary, at which they have the same records.
    if (matches.stream()
        .anyMatch(
            match ->
                match.manifest().restorableFromMillis()
                        < matches.getFirst().manifest().restorableUntilMillis()
                    && !match.equals(matches.getFirst()))) {
      throw new IOException(
          "%s is in the increments %s of %s, because the nodes' clocks were set back; choose one with --increment, or with --run if the backup is divided"
              .formatted(time, matches.stream().map(Increment::getNumber).toList(), root));
    }
    return matches.getFirst();
  }

  /** Returns this point without the increments up to {@code appliedNumber}. */
  RestorePoint skipIncrements(int appliedNumber) throws IOException {
    if (isDivided()) {
      throw new IOException("cannot resume: the earlier passes were from an undivided backup");
    }
    if (getIncrementNumber() < appliedNumber
        || (getIncrementNumber() == appliedNumber && hasTime())) {
      throw new IOException("cannot resume: the cluster already has increment " + appliedNumber);
    }
    if (chain.getFirst().getNumber() > appliedNumber) {
      throw new IOException(
          "increment "
              + chain.getFirst().getNumber()
              + " is a full one, which does not say what was deleted; restore into a new cluster");
    }
    if (time != null && time.toEpochMilli() < findEndMillis(appliedNumber)) {
      throw new IOException(
          "the cluster already has increment " + appliedNumber + ", which ends after " + time);
    }
    return new RestorePoint(
        directory, chains, appliedNumber - chain.getFirst().getNumber() + 1, time, keyring);
  }

  /** Returns a time that no write of the increments up to {@code number} exceeds. */
  private long findEndMillis(int number) throws IOException {
    if (getIncrement(number).manifest().endMillis() != 0) {
      return getIncrement(number).manifest().endMillis();
    }
    // Format 2 has no end, and its range ends before its last write if it lacks a site.
    List<Increment> applied = chain.subList(0, chain.indexOf(getIncrement(number)) + 1);
    Increment.verifyChecksums(applied, getPartitions(0, 1));
    LongAccumulator maxMillis = new LongAccumulator(Math::max, 0);
    for (Increment increment : applied) {
      for (int partition = 0; partition < getManifest().partitionCount(); partition++) {
        EventFile.readEntries(
            increment.getEventFile(partition),
            keyring,
            entry -> maxMillis.accumulate(entry.timeMillis()));
      }
    }
    return maxMillis.get();
  }

  /** Returns true if {@link #skipIncrements} has left none. */
  boolean isEmpty() {
    return increments.isEmpty();
  }

  /** Returns an increment of this point's chain, even if it was skipped. */
  Increment getIncrement(int number) {
    return chain.get(number - chain.getFirst().getNumber());
  }

  Increment getLastIncrement() {
    return chain.getLast();
  }

  int getIncrementNumber() {
    return getLastIncrement().getNumber();
  }

  /**
   * Returns the names by site ID in the old cluster, with those of sites that were removed during
   * the chain. At an earlier time they still mastered records.
   */
  List<String> listSiteNames() {
    List<String> names =
        new ArrayList<>(Collections.nCopies(Limits.MAX_SITE_COUNT, SiteNames.NONE));
    for (Increment increment : chains.stream().flatMap(List::stream).toList()) {
      List<String> current = increment.manifest().siteNames();
      SiteNames.listIds(current).forEach(site -> names.set(site, current.get(site)));
    }
    return names;
  }

  boolean hasTime() {
    return time != null;
  }

  public void verifyChecksums() throws IOException {
    verifyPart(0, 1);
  }

  /** Verifies only the files that {@link #readPart} reads. */
  void verifyPart(int partIndex, int partCount) throws IOException {
    verifyPartitions(getPartitions(partIndex, partCount));
  }

  private void verifyPartitions(List<Integer> partitions) throws IOException {
    for (List<Increment> readIncrements : listReadIncrements()) {
      Increment.verifyChecksums(readIncrements, partitions);
    }
  }

  private List<List<Increment>> listReadIncrements() {
    return isDivided() ? chains : List.of(increments);
  }

  boolean isDivided() {
    return getManifest().part() != null;
  }

  /** Identifies the last increment of every part. */
  String computePositionDigest() {
    return chains.stream()
        .map(part -> part.getLast().computePositionDigest())
        .collect(Collectors.joining());
  }

  /** Returns the sites that were unreachable or lagging, and whose last writes this point lacks. */
  public List<String> getMissingSites() {
    return time == null
        ? chains.stream()
            .flatMap(part -> part.getLast().manifest().missingSites().stream())
            .distinct()
            .toList()
        : List.of();
  }

  /**
   * Visits the records in bounded memory: the events of a few partitions at a time are first split
   * by key into files in {@code temporaryDirectory}. The checksums must have been verified.
   */
  public void readRecords(Path temporaryDirectory, Visitor visitor) throws IOException {
    readRecords(temporaryDirectory, BUCKET_BYTES, visitor);
  }

  void readRecords(Path temporaryDirectory, long bucketBytes, Visitor visitor) throws IOException {
    readEvents(
        temporaryDirectory, getPartitions(0, 1), _ -> true, bucketBytes, visitor, (_, _) -> {});
  }

  /** Like {@link #readRecords}, for a share of the partitions. Every call has the same order. */
  void readPart(Path temporaryDirectory, LoadPart part, Visitor visitor) throws IOException {
    List<Integer> partitions = getPartitions(part.index(), part.count());
    readEvents(temporaryDirectory, partitions, _ -> true, BUCKET_BYTES, visitor, (_, _) -> {});
  }

  /** Like {@link #readRecords}, for some keys. It first verifies the files that it reads. */
  void readSelection(Path temporaryDirectory, KeySelection selection, Visitor visitor)
      throws IOException {
    List<Integer> partitions = selection.listPartitions(getManifest().partitionCount());
    verifyPartitions(partitions);
    readEvents(
        temporaryDirectory,
        partitions,
        selection::containsKey,
        BUCKET_BYTES,
        visitor,
        (_, _) -> {});
  }

  private List<Integer> getPartitions(int partIndex, int partCount) {
    return BackupPart.listPartitions(partIndex, partCount, getManifest().partitionCount());
  }

  /** Like {@link #readRecords}, for a point that may be from {@link #skipIncrements}. */
  void readChanges(Path temporaryDirectory, Visitor visitor, ChangeVisitor changeVisitor)
      throws IOException {
    readEvents(
        temporaryDirectory, getPartitions(0, 1), _ -> true, BUCKET_BYTES, visitor, changeVisitor);
  }

  private void readEvents(
      Path temporaryDirectory,
      List<Integer> partitions,
      Predicate<Key> keyFilter,
      long bucketBytes,
      Visitor visitor,
      ChangeVisitor changeVisitor)
      throws IOException {
    for (int first = 0; first < partitions.size(); first += GROUP_PARTITION_COUNT) {
      List<Integer> group =
          partitions.subList(first, Math.min(first + GROUP_PARTITION_COUNT, partitions.size()));
      try (Buckets buckets =
          new Buckets(temporaryDirectory, keyFilter, isEncrypted() ? keyring : null)) {
        for (Path bucket : buckets.splitFiles(listGroupFiles(group), bucketBytes)) {
          RecordTable table =
              new RecordTable(
                  time == null ? Long.MAX_VALUE : time.toEpochMilli(),
                  increments.size() < chain.size());
          buckets.readEntries(bucket, table::applyEntry);
          Files.delete(bucket);
          for (VersionedRecord record : table.getRecords()) {
            visitor.visitRecord(record);
          }
          for (Map.Entry<Key, FieldChanges> changes : table.getBaseChanges().entrySet()) {
            changeVisitor.visitChanges(changes.getKey(), changes.getValue());
          }
        }
      }
    }
  }

  /** Returns a text that is equal only for restore points with the same records. */
  public String describePoint() {
    if (time != null) {
      return time.toString();
    }
    BackupPart part = getManifest().part();
    return part != null
        ? "the end of run " + part.run()
        : "the end of increment " + getLastIncrement().directory().getFileName();
  }

  BackupDirectory getDirectory() {
    return directory;
  }

  IncrementManifest getManifest() {
    return getLastIncrement().manifest();
  }

  private List<Buckets.Source> listGroupFiles(List<Integer> group) throws IOException {
    List<Buckets.Source> sources = new ArrayList<>();
    for (List<Increment> readIncrements : listReadIncrements()) {
      sources.addAll(listFiles(readIncrements, group));
    }
    return sources;
  }

  private static List<Buckets.Source> listFiles(List<Increment> increments, List<Integer> group)
      throws IOException {
    List<Buckets.Source> sources = new ArrayList<>();
    // A write precedes the end of its own increment and of each later one, whatever its time says.
    long maxTimeMillis = Long.MAX_VALUE;
    for (Increment increment : increments.reversed()) {
      if (increment.manifest().endMillis() != 0) {
        maxTimeMillis = Math.min(maxTimeMillis, increment.manifest().endMillis());
      }
      for (int partition : increment.selectPartitions(group)) {
        sources.add(
            new Buckets.Source(
                increment.getEventFile(partition),
                increment.readEventBytes(partition),
                maxTimeMillis));
      }
    }
    return sources.reversed();
  }

  /** Joins the ranges of consecutive increments that have no snapshot between them. */
  private static String formatRanges(List<Increment> increments) {
    List<String> ranges = new ArrayList<>();
    long fromMillis = 0;
    long untilMillis = -1;
    for (Increment increment : increments) {
      IncrementManifest manifest = increment.manifest();
      if (manifest.restorableUntilMillis() < manifest.restorableFromMillis()) {
        continue;
      }
      if (manifest.restorableFromMillis() == untilMillis) {
        ranges.removeLast();
      } else {
        fromMillis = manifest.restorableFromMillis();
      }
      untilMillis = manifest.restorableUntilMillis();
      ranges.add(Instant.ofEpochMilli(fromMillis) + " to " + Instant.ofEpochMilli(untilMillis));
    }
    return ranges.isEmpty() ? "only its end" : String.join(", ", ranges);
  }
}
