package io.lineal.queue.journal;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A disk with room for two segments, the first of which has 15 MiB of live entries. */
@Timeout(120)
final class SegmentReclaimerTest {
  private static final int ENTRY_BYTES = 100 << 10;

  @TempDir Path directory;
  private final Closer files = Closer.create();
  private final ExecutorService writerThread = Executors.newSingleThreadExecutor();
  private SegmentPool pool;
  private JournalIndex index;
  private SegmentReclaimer reclaimer;
  private JournalWriter writer;

  @BeforeEach
  void fillFirstSegment() throws Exception {
    pool = files.register(new SegmentPool(directory, FileChannel::open));
    index =
        new JournalIndex(files.register(new IndexPages(directory.resolve("index.tmp"), _ -> {})));
    reclaimer = new SegmentReclaimer(pool, index);
    HintFile progressFile = files.register(new HintFile(directory.resolve("progress")));
    writer = new JournalWriter(pool, index, progressFile, reclaimer::addSealed);
    pool.adjustSpares();
    pool.adjustSpares();
    Files.createDirectory(directory.resolve("spare.tmp"));
    var _ =
        writerThread.submit(
            () -> {
              while (true) {
                writer.awaitSubmission();
                writer.writeQueued();
              }
            });
    addEntries(/* partition= */ 0, /* entryCount= */ 150);
    writer.sealIfActive(requireNonNull(pool.findSegment(0)));
    pool.adjustSpares();
  }

  @AfterEach
  void closeJournal() throws IOException {
    writerThread.shutdownNow();
    writerThread.close();
    files.close();
  }

  private void addEntries(int partition, int entryCount) throws IOException {
    for (int entryId = 0; entryId < entryCount; entryId++) {
      ByteBuffer payload = ByteBuffer.allocate(ENTRY_BYTES);
      writer.submit(new JournalRecord(LedgerIds.of(partition, 1), entryId, payload)).join();
    }
  }

  @Test
  void keepsTheLastSegmentForFencesIfARelocationWouldNotFit() throws Exception {
    addEntries(/* partition= */ 1, /* entryCount= */ 250);
    long progress = writer.getProgress();

    assertThat(reclaimer.reclaimSegments(writer)).isFalse();

    assertThat(writer.getProgress()).isEqualTo(progress);
  }

  private void fillJournal() throws Exception {
    addEntries(/* partition= */ 1, /* entryCount= */ 300);
    for (int entryId = 0; !pool.isExhausted(); entryId++) {
      storeRecord(new JournalRecord(LedgerIds.of(2, 1), entryId, ByteBuffer.allocate(1)));
    }
    reclaimer.reclaimSegments(writer);
  }

  @Test
  void storesAFenceAfterEntriesHaveFilledTheJournal() throws Exception {
    fillJournal();

    assertThat(storeRecord(JournalRecord.createFence(LedgerIds.of(1, 1)))).isTrue();
  }

  @Test
  void acknowledgesOnlyTheWrittenRecordsOfABatchInTheReserve() throws Exception {
    fillJournal();
    JournalRecord refused = new JournalRecord(LedgerIds.of(1, 1), 300, ByteBuffer.allocate(1));
    JournalRecord first = new JournalRecord(LedgerIds.of(3, 1), 0, ByteBuffer.allocate(1));
    writerThread.shutdownNow();
    writerThread.close();

    CompletableFuture<?> refusedWrite = writer.enqueue(refused);
    CompletableFuture<?> firstWrite = writer.enqueue(first);
    writer.writeQueued();

    assertThat(refusedWrite).isCompletedExceptionally();
    assertThat(index.getLocation(refused.getAddress())).isEqualTo(Locations.ABSENT);
    assertThat(firstWrite).isCompleted();
    assertThat(Locations.isReadable(index.getLocation(first.getAddress()))).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Bug 261: failovers use up the reserve of a full journal, and then no log opens",
      withExceptions = AssertionError.class)
  void storesTheFenceOfEveryFailoverWhileTheJournalIsFull() throws Exception {
    fillJournal();

    for (int epoch = 1; epoch <= 300; epoch++) {
      assertThat(storeRecord(JournalRecord.createFence(LedgerIds.of(1, epoch)))).isTrue();
    }
  }

  private boolean storeRecord(JournalRecord record) throws IOException {
    return writer.submit(record).handle((_, failure) -> failure == null).join();
  }

  @Test
  void relocatesIntoTheLastSegmentIfThatFreesAnother() throws Exception {
    addEntries(/* partition= */ 1, /* entryCount= */ 100);

    assertThat(reclaimer.reclaimSegments(writer)).isTrue();
    reclaimer.reclaimSegments(writer);

    assertThat(pool.takeSpare()).isNotNull();
  }
}
