package io.lineal.queue.journal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lineal.queue.TestFiles;
import io.lineal.queue.journal.Inventory.EntryRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LedgerStoreTest {
  private static final long LEDGER = LedgerIds.of(0, 1);
  private static final int SMALL = 100;
  private static final int LARGE = 4 << 20;

  @TempDir Path directory;
  private final List<String> damage = new ArrayList<>();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final FailingReads reads = new FailingReads();
  private LedgerStore store;

  @BeforeEach
  void openStore() throws IOException {
    store = new LedgerStore(directory, reads, damage::add, failures::add);
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
    assertThat(failures).isEmpty();
  }

  private static ByteBuffer createPayload(long entryId, int size) {
    byte[] payload = new byte[size];
    new SplittableRandom(entryId).nextBytes(payload);
    return ByteBuffer.wrap(payload);
  }

  private void addEntry(long ledgerId, long entryId, int size) throws IOException {
    store.addCopy(new EntryAddress(ledgerId, entryId), createPayload(entryId, size)).join();
  }

  /** Entry n gets block n + 1 of the first segment. */
  private void addThreeSmallEntries() throws IOException {
    for (int entryId = 0; entryId < 3; entryId++) {
      addEntry(LEDGER, entryId, SMALL);
    }
  }

  private void corruptSmallEntry(int entryId) throws IOException {
    TestFiles.invertByte(directory.resolve("0.segment"), (entryId + 1) * 4096L + 50);
  }

  private int countSegments() throws IOException {
    return TestFiles.findFiles(directory, ".*\\.segment").size();
  }

  @Test
  void dropsATornLastBatchAndContinuesInItsPlace() throws IOException {
    addEntry(LEDGER, 0, SMALL);
    addEntry(LEDGER, 1, SMALL);
    // A crash during a batch's write precedes the record of its progress.
    byte[] progress = Files.readAllBytes(directory.resolve("progress"));
    addEntry(LEDGER, 2, SMALL);
    closeStore();
    corruptSmallEntry(2);
    Files.write(directory.resolve("progress"), progress);

    openStore();
    addEntry(LEDGER, 3, SMALL);
    closeStore();
    openStore();

    assertThat(damage).isEmpty();
    assertThat(store.getInventory().entries())
        .containsExactly(new EntryRange(LEDGER, 0, 2), new EntryRange(LEDGER, 3, 4));
  }

  /** Reads repeat the last entry of a full log, which must not use up the journal's reserve. */
  @Test
  void acknowledgesARepeatedEntryWithoutAWriteUntilItIsFenced() throws Exception {
    EntryAddress address = new EntryAddress(LEDGER, 0);
    addEntry(LEDGER, 0, SMALL);
    long progress = store.getProgress();

    assertThat(store.addUnlessFenced(address, createPayload(0, SMALL))).isCompleted();
    store.writeQueued();

    assertThat(store.getProgress()).isEqualTo(progress);
    store.fence(LEDGER);
    assertThat(store.addUnlessFenced(address, createPayload(0, SMALL))).isNull();
  }

  /** A standby takes the highest tail, so an old count would hide the appends at other nodes. */
  @Test
  void fenceResetsTheRepeatCount() throws Exception {
    int partition = LedgerIds.getPartition(LEDGER);
    addEntry(LEDGER, 0, SMALL);
    var _ = store.addUnlessFenced(new EntryAddress(LEDGER, 0), createPayload(0, SMALL));
    assertThat(store.getRepeatCount(partition)).isOne();

    store.fence(LEDGER);

    assertThat(store.getRepeatCount(partition)).isZero();
  }

  @Test
  void reportsCorruptionBeforeTheLastBatchAsDamage() throws IOException {
    addThreeSmallEntries();
    closeStore();
    corruptSmallEntry(1);

    openStore();

    assertThat(damage).singleElement().asString().contains("0.segment has a corrupt batch");
    assertThat(store.findMissing(new EntryRange(LEDGER, 0, 3)))
        .containsExactly(new EntryRange(LEDGER, 1, 2));
  }

  @Test
  void reportsACorruptLastBatchThatWasSyncedAsDamage() throws IOException {
    addThreeSmallEntries();
    closeStore();
    corruptSmallEntry(2);

    openStore();

    assertThat(damage).singleElement().asString().contains("was synced up to");
  }

  @Test
  void reportsARolledBackSegmentAsDamage() throws IOException {
    addThreeSmallEntries();
    byte[] earlierContents = Files.readAllBytes(directory.resolve("0.segment"));
    addEntry(LEDGER, 3, SMALL);
    closeStore();
    Files.write(directory.resolve("0.segment"), earlierContents);

    openStore();

    assertThat(damage).singleElement().asString().contains("was synced up to");
  }

  @Test
  void reportsNoDamageAfterTheCatchUpThatRepairedIt() throws Exception {
    addThreeSmallEntries();
    closeStore();
    corruptSmallEntry(1);
    openStore();
    addEntry(LEDGER, 1, SMALL);
    damage.clear();

    store.discardDamagedFiles();
    closeStore();
    openStore();

    assertThat(damage).isEmpty();
    assertThat(store.getInventory().entries()).containsExactly(new EntryRange(LEDGER, 0, 3));
  }

  @Test
  void reportsNoDamageAfterARepairWhileItRan() throws Exception {
    addThreeSmallEntries();
    corruptSmallEntry(1);
    assertThatThrownBy(() -> store.read(new EntryAddress(LEDGER, 1)))
        .hasMessageContaining("corrupt");
    long progress = store.getProgress();

    addEntry(LEDGER, 1, SMALL);
    await().until(() -> store.getProgress() > progress + SegmentFormat.SEGMENT_BYTES / 2);
    store.discardDamagedFiles();
    closeStore();
    openStore();

    assertThat(damage).isEmpty();
    assertThat(store.getInventory().entries()).containsExactly(new EntryRange(LEDGER, 0, 3));
  }

  @Test
  void keepsTheEvidenceOfACorruptEntryUntilItIsRepaired() throws Exception {
    addThreeSmallEntries();
    corruptSmallEntry(2);
    long startMillis = System.currentTimeMillis();

    // The rewrite of the expired file finds the entry corrupt.
    await()
        .pollInterval(Duration.ofMillis(10))
        .until(
            () -> {
              store.expireOldFile(Duration.ofMillis(System.currentTimeMillis() - startMillis), 0);
              return !store.findMissing(new EntryRange(LEDGER, 0, 3)).isEmpty();
            });
    store.discardDamagedFiles();
    closeStore();
    openStore();

    assertThat(damage).singleElement().asString().contains("0.segment has a corrupt batch");
  }

  @Test
  void remembersTheTrimPointOfFreedEntriesAfterARestart() throws Exception {
    for (int entryId = 0; entryId < 9; entryId++) {
      addEntry(LEDGER, entryId, LARGE);
    }
    store.trim(new EntryAddress(LEDGER, 8));
    store.discardDamagedFiles();

    closeStore();
    openStore();

    assertThat(store.findMissing(new EntryRange(LEDGER, 0, 9))).isEmpty();
    assertThat(store.getInventory().trimPoints()).containsExactly(new EntryAddress(LEDGER, 8));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3})
  void startsWithAnUnreadableBlockAndReplacesItsFile(int blockIndex) throws Exception {
    addThreeSmallEntries();
    closeStore();
    reads.failBlock(directory.resolve("0.segment"), blockIndex);

    openStore();
    assertThat(store.hasReadErrors()).isTrue();
    for (EntryRange missing : store.findMissing(new EntryRange(LEDGER, 0, 3))) {
      for (long entryId = missing.firstEntryId(); entryId < missing.endEntryId(); entryId++) {
        addEntry(LEDGER, entryId, SMALL);
      }
    }
    store.discardDamagedFiles();
    closeStore();
    openStore();

    assertThat(store.hasReadErrors()).isFalse();
    assertThat(damage).isEmpty();
    assertThat(store.getInventory().entries()).containsExactly(new EntryRange(LEDGER, 0, 3));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3})
  void losesNothingToATransientReadErrorAtItsStart(int blockIndex) throws Exception {
    addThreeSmallEntries();
    closeStore();
    reads.failBlock(directory.resolve("0.segment"), blockIndex);
    openStore();
    closeStore();

    reads.clearFailure();
    openStore();

    assertThat(damage).isEmpty();
    assertThat(store.getInventory().entries()).containsExactly(new EntryRange(LEDGER, 0, 3));
  }

  @Test
  void freesNoSegmentWhileAReadErrorAwaitsTheCatchUp() throws Exception {
    for (int entryId = 0; entryId < 9; entryId++) {
      addEntry(LEDGER, entryId, LARGE);
    }
    closeStore();
    reads.failBlock(directory.resolve("1.segment"), 8000);
    openStore();

    store.trim(new EntryAddress(LEDGER, 8));

    await().during(Duration.ofMillis(500)).until(() -> store.getStatistics().writeCount() == 0);
    closeStore();
    reads.clearFailure();
    openStore();
    assertThat(damage).isEmpty();
  }

  @Test
  void servesAnEntryAgainAfterATransientReadError() throws Exception {
    addThreeSmallEntries();
    EntryAddress address = new EntryAddress(LEDGER, 1);
    reads.failBlock(directory.resolve("0.segment"), 2);
    assertThatThrownBy(() -> store.read(address)).hasMessageContaining("corrupt");
    store.discardDamagedFiles();

    reads.clearFailure();

    assertThat(store.read(address)).isEqualTo(createPayload(1, SMALL));
  }

  @Test
  void reportsATruncatedSegmentAsDamage() throws IOException {
    addThreeSmallEntries();
    closeStore();
    TestFiles.truncate(directory.resolve("0.segment"), 8192);

    openStore();

    assertThat(damage)
        .satisfiesExactly(
            report -> assertThat(report).contains("0.segment is truncated"),
            report -> assertThat(report).contains("but was synced up to"));
  }

  @Test
  void neverServesACorruptEntryNorReportsItAsAbsent() throws IOException {
    addThreeSmallEntries();
    corruptSmallEntry(1);
    EntryAddress address = new EntryAddress(LEDGER, 1);

    assertThatThrownBy(() -> store.read(address)).hasMessageContaining("corrupt");
    assertThatThrownBy(() -> store.read(address)).hasMessageContaining("corrupt");

    addEntry(LEDGER, 1, SMALL);
    assertThat(store.read(address)).isEqualTo(createPayload(1, SMALL));
    assertThat(store.read(new EntryAddress(LEDGER, 3))).isNull();
  }

  @Test
  void freesTrimmedSpaceButKeepsFencesAndTheEntriesOfIdlePartitions() throws Exception {
    long idleLedger = LedgerIds.of(1, 1);
    long nextLedger = LedgerIds.of(0, 2);
    store.fence(LEDGER);
    for (int entryId = 0; entryId < 50; entryId++) {
      addEntry(nextLedger, entryId, LARGE);
      addEntry(idleLedger, entryId, SMALL);
    }
    assertThat(countSegments()).isGreaterThanOrEqualTo(8);

    store.trim(new EntryAddress(nextLedger, 49));

    // The active segment, two spares, and two that are not worth rewriting.
    await().atMost(Duration.ofSeconds(60)).until(() -> countSegments() <= 5);
    assertThatThrownBy(() -> store.read(new EntryAddress(nextLedger, 0)))
        .hasMessageContaining("trimmed");
    closeStore();
    openStore();
    assertThat(damage).isEmpty();
    assertThat(store.addUnlessFenced(new EntryAddress(LEDGER, 0), createPayload(0, SMALL)))
        .isNull();
    assertThat(store.read(new EntryAddress(nextLedger, 49))).isEqualTo(createPayload(49, LARGE));
    for (int entryId = 0; entryId < 50; entryId++) {
      assertThat(store.read(new EntryAddress(idleLedger, entryId)))
          .isEqualTo(createPayload(entryId, SMALL));
    }
  }

  @Test
  void expiryOfFilesErasesTrimmedEntriesOfAnIdleJournal() throws Exception {
    long nextLedger = LedgerIds.of(0, 2);
    store.fence(LEDGER);
    // Nine large entries fill one segment, which becomes a spare, and start the active one.
    for (int entryId = 0; entryId < 9; entryId++) {
      addEntry(nextLedger, entryId, LARGE);
    }
    addEntry(nextLedger, 9, SMALL);
    store.trim(new EntryAddress(nextLedger, 9));
    store.expireOldFile(Duration.ofDays(1), 0);
    assertThat(isInFiles(8)).isTrue();
    long expiryMillis = System.currentTimeMillis();

    await()
        .atMost(Duration.ofSeconds(60))
        .ignoreException(NoSuchFileException.class)
        .until(
            () -> {
              store.expireOldFile(Duration.ofMillis(System.currentTimeMillis() - expiryMillis), 0);
              return !isInFiles(0) && !isInFiles(8);
            });

    closeStore();
    openStore();
    assertThat(damage).isEmpty();
    assertThat(store.read(new EntryAddress(nextLedger, 9))).isEqualTo(createPayload(9, SMALL));
    assertThat(store.addUnlessFenced(new EntryAddress(LEDGER, 0), createPayload(0, SMALL)))
        .isNull();
  }

  @Test
  void ageOfAFileSurvivesARestart() throws Exception {
    addThreeSmallEntries();
    closeStore();
    long stopMillis = System.currentTimeMillis();
    openStore();
    store.trim(new EntryAddress(LEDGER, 2));

    await()
        .atMost(Duration.ofSeconds(60))
        .ignoreException(NoSuchFileException.class)
        .until(
            () -> {
              store.expireOldFile(Duration.ofMillis(System.currentTimeMillis() - stopMillis), 0);
              return !isInFiles(0);
            });

    assertThat(store.read(new EntryAddress(LEDGER, 2))).isEqualTo(createPayload(2, SMALL));
  }

  private boolean isInFiles(long entryId) throws IOException {
    String prefix = new String(createPayload(entryId, 64).array(), ISO_8859_1);
    for (Path file : TestFiles.findFiles(directory, ".*\\.segment")) {
      if (Files.readString(file, ISO_8859_1).contains(prefix)) {
        return true;
      }
    }
    return false;
  }

  @Test
  void reusesSegmentsUnderASteadyLoad() throws IOException {
    for (int entryId = 0; entryId < 100; entryId++) {
      addEntry(LEDGER, entryId, LARGE);
      store.trim(new EntryAddress(LEDGER, entryId));
    }
    closeStore();
    openStore();

    assertThat(countSegments()).isLessThan(10);
    assertThat(damage).isEmpty();
    assertThat(store.getLastEntryId(LEDGER)).isEqualTo(99);
  }
}
