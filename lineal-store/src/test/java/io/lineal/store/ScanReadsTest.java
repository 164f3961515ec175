package io.lineal.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.spi.FilePage;
import io.lineal.core.spi.FilePosition;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What the two kinds of scan return from a store ten times its cache, and what they read for it.
 */
class ScanReadsTest {
  private static final int KEY_COUNT = 20_000;
  private static final int PAGE_BYTES = 128 << 10;

  @TempDir Path directory;
  private final Map<Key, byte[]> expected = new HashMap<>();
  private StoreFixture fixture;
  private BlockingStore store;

  @BeforeEach
  void fillStore() throws IOException {
    fixture = new StoreFixture(directory, 4 << 20);
    store = fixture.open();
    for (int index = 0; index < KEY_COUNT; index++) {
      putRecord(index, 1);
    }
    store.flush();
  }

  @AfterEach
  void closeStore() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 4000})
  void filteredScanReadsAtMostTheChangedRecords(int changedCount) {
    for (int index = 0; index < changedCount; index++) {
      putRecord(5 * index, 2);
    }
    store.flush();
    long readCount = getReadCount();

    assertThat(store.scanAll(PAGE_BYTES, (_, sequence) -> sequence == 2)).hasSize(changedCount);
    assertThat(getReadCount() - readCount).isLessThanOrEqualTo(changedCount);
  }

  @Test
  void fileOrderNeedsFewReads() {
    long readCount = getReadCount();

    assertCopyIsComplete(() -> {});
    assertThat(getReadCount() - readCount).isLessThan(KEY_COUNT / 20);
  }

  @Test
  void fileOrderMissesNoKeyThatWritesAndTheCleanerMove() {
    Random random = new Random(1);
    assertCopyIsComplete(
        () ->
            random
                .ints(100, 0, KEY_COUNT)
                .forEach(index -> putRecord(index, random.nextInt(2, 1000))));
  }

  @Test
  void passReadsEachKeyOnceWhileWritesAndTheCleanerMoveRecords() {
    Random random = new Random(1);
    List<Key> keys = new ArrayList<>();
    try (RecordPass pass = ((PartitionStore) store.store()).startPass(0)) {
      while (!pass.isFinished()) {
        CompletableFuture<List<ScanPage.Entry>> page = new CompletableFuture<>();
        pass.readPage(PAGE_BYTES, page::complete);
        fixture.runUntil(page::isDone);
        for (ScanPage.Entry entry : page.join()) {
          assertThat(entry.record()).isEqualTo(expected.get(entry.key()));
          keys.add(entry.key());
        }
        random.ints(100, 0, KEY_COUNT).forEach(index -> putRecord(index, random.nextInt(2, 1000)));
      }
      assertThat(pass.getMovedKeyCount()).isPositive();
    }

    assertThat(keys).hasSize(KEY_COUNT);
    assertThat(Set.copyOf(keys).equals(expected.keySet())).isTrue();
  }

  @Test
  void keyOrderContinuesAfterADamagedEntry() throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      Path segment =
          files
              .filter(file -> file.toString().endsWith(".segment"))
              .sorted()
              .findFirst()
              .orElseThrow();
      try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
        channel.write(ByteBuffer.allocate(64), 100_000);
        channel.force(false);
      }
    }

    Map<Key, byte[]> copy = new HashMap<>();
    copyRecords(() -> {}, entry -> copy.put(entry.key(), entry.record()));

    assertThat(copy.keySet()).isEqualTo(expected.keySet());
    assertThat(copy.values()).anyMatch(record -> RecordFormat.isDamaged(record, 0));
  }

  private void assertCopyIsComplete(Runnable betweenPages) {
    Set<Key> keys = new HashSet<>();
    copyRecords(
        betweenPages,
        entry -> {
          assertThat(entry.record()).isEqualTo(expected.get(entry.key()));
          keys.add(entry.key());
        });
    assertThat(keys).isEqualTo(expected.keySet());
  }

  private void copyRecords(Runnable betweenPages, Consumer<ScanPage.Entry> onEntry) {
    FilePosition position = FilePosition.START;
    while (!position.isFinished()) {
      CompletableFuture<FilePage> page = new CompletableFuture<>();
      store.store().scanFiles(position, PAGE_BYTES, (_, _) -> true, page::complete);
      fixture.runUntil(page::isDone);
      page.join().entries().forEach(onEntry);
      position = page.join().next();
      betweenPages.run();
    }
    for (ScanPosition from = ScanPosition.atSlot(0); from != null; ) {
      CompletableFuture<ScanPage> page = new CompletableFuture<>();
      store.store().scan(from, position.address(), PAGE_BYTES, (_, _) -> true, page::complete);
      fixture.runUntil(page::isDone);
      page.join().entries().forEach(onEntry);
      from = page.join().next();
    }
  }

  private void putRecord(int index, long sequence) {
    Key key = TestRecords.createKey(index);
    byte[] record =
        TestRecords.createRecord(key, sequence, index % 5000 == 4999 ? 4 * PAGE_BYTES : 2000);
    RecordFormat.setLastMutation(record, 0, sequence);
    store.put(key, record);
    expected.put(key, record);
  }

  private long getReadCount() {
    return fixture.getStatistics().diskReadCount();
  }
}
