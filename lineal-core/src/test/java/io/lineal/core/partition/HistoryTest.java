package io.lineal.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.Change;
import io.lineal.core.format.ChangeReader;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HistoryTest {
  private static final int CAPACITY_BYTES = 1 << 20;
  private static final int ENTRY_COUNT = 10_000;

  private final ChunkPool pool = new ChunkPool();
  private final History history = new History(pool, CAPACITY_BYTES);
  private final List<byte[]> entries = new ArrayList<>();

  @Test
  void keepsExactlyTheEntriesThatFit() {
    addEntries();
    int retainedCount = CAPACITY_BYTES / entries.getFirst().length;

    assertThat(history.getEntryCount()).isEqualTo(retainedCount);
    assertThat(history.findEntry(ENTRY_COUNT - retainedCount)).isNull();
    for (int position = ENTRY_COUNT - retainedCount + 1; position <= ENTRY_COUNT; position++) {
      assertThat(history.findEntry(position)).isEqualTo(entries.get(position - 1));
    }
  }

  @Test
  void exportsOneOriginWithoutGaps() {
    addEntries();
    ByteSink output = new ByteSink(0);

    long endSequence = history.writeMutations(1, 16_001, Integer.MAX_VALUE, output);

    List<Long> sequences = new ArrayList<>();
    for (ChangeReader mutations = new ChangeReader(output.finish(), 0); mutations.hasNext(); ) {
      assertThat(mutations.peek().getOrigin()).isEqualTo(1);
      sequences.add(mutations.next().getSequence());
    }
    assertThat(endSequence).isEqualTo(20_001);
    assertThat(sequences).isEqualTo(LongStream.range(16_001, endSequence).boxed().toList());
  }

  @Test
  void exportsNothingThatWasOverwritten() {
    addEntries();
    ByteSink output = new ByteSink(0);

    assertThat(history.writeMutations(1, 1, Integer.MAX_VALUE, output)).isEqualTo(1);
    assertThat(output.size()).isZero();
  }

  @Test
  void busyHistoryUsesTheSharesOfIdleOnesButNotTheirReserves() {
    History idle = new History(pool, CAPACITY_BYTES);
    for (int position = 1; position <= 1024; position++) {
      idle.addEntry(position, createFilledEntry(position));
    }
    for (int position = 1; position <= 10_000; position++) {
      history.addEntry(position, createFilledEntry(position));
    }

    assertThat(idle.getEntryCount()).isEqualTo(256);
    assertThat(history.getEntryCount()).isGreaterThan(1792);
    assertRetainsLastEntries(idle, 1024);
    assertRetainsLastEntries(history, 10_000);

    idle.release();
    assertThat(history.getEntryCount()).isLessThanOrEqualTo(1024);
    assertRetainsLastEntries(history, 10_000);
  }

  @Test
  void historiesOfOnePoolNeverReturnEachOthersBytes() {
    Random random = new Random(1);
    List<History> histories = List.of(history, new History(pool, 1), new History(pool, 100_000));
    int[] positions = new int[histories.size()];
    for (int step = 0; step < 20_000; step++) {
      int index = random.nextInt(10) == 0 ? random.nextInt(3) : step / 3000 % 3;
      histories.get(index).addEntry(++positions[index], createFilledEntry(positions[index]));
      if (step % 500 == 0) {
        for (int other = 0; other < positions.length; other++) {
          assertRetainsLastEntries(histories.get(other), positions[other]);
        }
      }
    }
  }

  private static void assertRetainsLastEntries(History history, int lastPosition) {
    int firstPosition = lastPosition - history.getEntryCount() + 1;
    assertThat(history.findEntry(firstPosition - 1)).isNull();
    for (int position = firstPosition; position <= lastPosition; position++) {
      assertThat(history.findEntry(position)).isEqualTo(createFilledEntry(position));
    }
  }

  private static byte[] createFilledEntry(int position) {
    byte[] entry = new byte[1024];
    new Random(position).nextBytes(entry);
    return entry;
  }

  /** Each entry has one mutation of origin 0, then two of origin 1. */
  private void addEntries() {
    for (long position = 1; position <= ENTRY_COUNT; position++) {
      ByteSink changes = new ByteSink(0);
      createMutation(0, position).write(changes);
      createMutation(1, 2 * position - 1).write(changes);
      createMutation(1, 2 * position).write(changes);
      byte[] entry = changes.finish();
      for (ChangeReader mutations = new ChangeReader(entry, 0); mutations.hasNext(); ) {
        history.addMutation(mutations.next());
      }
      history.addEntry(position, entry);
      entries.add(entry);
    }
  }

  private static Change createMutation(int origin, long sequence) {
    byte[] record = RecordFormat.createHeader(1, origin);
    RecordFormat.setLastMutation(record, origin, sequence);
    return Change.createImage(
        Key.of("k"), record, new Change.Metadata(0, 0, 0, 0, 0, false), List.of());
  }
}
