package io.lineal.queue.journal;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.queue.journal.Inventory.EntryRange;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class JournalIndexTest {
  private static final int RECORD_BYTES = 32;

  @TempDir Path directory;
  private final List<Throwable> failures = new ArrayList<>();
  private IndexPages pages;
  private JournalIndex index;

  @BeforeEach
  void createIndex() throws IOException {
    pages = new IndexPages(directory.resolve("index.tmp"), failures::add);
    index = new JournalIndex(pages);
  }

  @AfterEach
  void closePages() throws IOException {
    pages.close();
    assertThat(failures).isEmpty();
  }

  private static long computeLocation(long entryId) {
    return Locations.pack(0, (int) (entryId % 1_000_000 + 1) * RECORD_BYTES, RECORD_BYTES);
  }

  private void addEntries(long ledgerId, int entryCount) {
    ByteBuffer payload = ByteBuffer.allocate(0);
    for (long entryId = 0; entryId < entryCount; entryId++) {
      index.add(new JournalRecord(ledgerId, entryId, payload), computeLocation(entryId));
    }
  }

  private static long measureLiveHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  @Test
  void takesLessThanTwoHeapBytesPerEntry() {
    int entryCount = 8_000_000;
    long initialBytes = measureLiveHeapBytes();

    addEntries(LedgerIds.of(0, 1), entryCount);

    assertThat(measureLiveHeapBytes() - initialBytes).isLessThan(2L * entryCount);
    for (long entryId = 0; entryId < entryCount; entryId += 997) {
      assertThat(index.getLocation(new EntryAddress(LedgerIds.of(0, 1), entryId)))
          .isEqualTo(computeLocation(entryId));
    }
  }

  @Test
  void trimsAcrossPagesAndLedgersAndReusesThePages() throws IOException {
    int entryCount = 100_000;
    long secondLedgerId = LedgerIds.of(0, 2);
    long otherLedgerId = LedgerIds.of(1, 1);
    addEntries(LedgerIds.of(0, 1), entryCount);
    addEntries(secondLedgerId, entryCount);
    Path file = Files.createFile(directory.resolve("0.segment"));

    try (JournalSegment segment = new JournalSegment(0, file, FileChannel::open)) {
      for (long firstEntryId : new long[] {0, 510, 511, 32_704, 70_000, 70_001}) {
        index.trim(new EntryAddress(secondLedgerId, firstEntryId));
        assertThat(index.getLiveBytes(segment))
            .isEqualTo((entryCount - firstEntryId) * RECORD_BYTES);
      }
    }
    addEntries(otherLedgerId, entryCount);

    assertThat(index.getInventory().entries())
        .containsExactly(
            new EntryRange(secondLedgerId, 70_001, entryCount),
            new EntryRange(otherLedgerId, 0, entryCount));
    for (long entryId = 0; entryId <= entryCount; entryId++) {
      long location = entryId < entryCount ? computeLocation(entryId) : Locations.ABSENT;
      assertThat(index.getLocation(new EntryAddress(otherLedgerId, entryId))).isEqualTo(location);
      assertThat(index.getLocation(new EntryAddress(secondLedgerId, entryId)))
          .isEqualTo(entryId < 70_001 ? Locations.ABSENT : location);
    }
  }

  private static long countThreadReadBytes() throws IOException {
    return Long.parseLong(
        Files.readAllLines(Path.of("/proc/thread-self/io")).getFirst().replace("rchar: ", ""));
  }

  @Test
  void appendsToManyLedgersInTurnWithoutReadingPages() throws IOException {
    int ledgerCount = 1024;
    addEntries(LedgerIds.of(ledgerCount, 1), 1); // Loads the classes.
    long initialBytes = countThreadReadBytes();

    for (long entryId = 0; entryId < 100; entryId++) {
      for (int partition = 0; partition < ledgerCount; partition++) {
        index.add(
            new JournalRecord(LedgerIds.of(partition, 1), entryId, ByteBuffer.allocate(0)),
            computeLocation(entryId));
      }
    }

    assertThat(countThreadReadBytes() - initialBytes).isLessThan(ledgerCount * 4096L);
  }

  @Test
  void reportsEachChangeInItsInventory() {
    long ledgerId = LedgerIds.of(0, 1);
    addEntries(ledgerId, 10);
    assertThat(index.getInventory().entries()).containsExactly(new EntryRange(ledgerId, 0, 10));

    for (long entryId : new long[] {10, 12, 13}) {
      index.add(
          new JournalRecord(ledgerId, entryId, ByteBuffer.allocate(0)), computeLocation(entryId));
    }
    assertThat(index.findMissing(new EntryRange(ledgerId, 0, 15)))
        .containsExactly(new EntryRange(ledgerId, 11, 12), new EntryRange(ledgerId, 14, 15));
    assertThat(index.getInventory().entries()).hasSize(2);

    long location = computeLocation(13);
    index.replaceLocation(new EntryAddress(ledgerId, 13), location, Locations.toCorrupt(location));
    assertThat(index.getInventory().entries()).endsWith(new EntryRange(ledgerId, 12, 13));

    index.trim(new EntryAddress(ledgerId, 4));
    assertThat(index.getInventory().entries()).startsWith(new EntryRange(ledgerId, 4, 11));

    index.add(JournalRecord.createFence(ledgerId), computeLocation(14));
    assertThat(index.getInventory().fencedLedgerIds()).containsExactly(ledgerId);
  }
}
