package io.lineal.core.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.format.SequenceVector;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ScanPosition;
import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class FeedCursorTest {
  private static final int SITE_COUNT = 3;
  private static final int PARTITION_COUNT = 2;

  @Property(seed = "1", tries = 200)
  void parsesWhatItEncodes(
      @ForAll @LongRange long sequence,
      @ForAll @IntRange(max = 8191) int slot,
      @ForAll @Size(max = 1024) byte[] afterKey) {
    FeedCursor position = createPosition(sequence, new ScanPosition(slot, afterKey));
    FeedCursor resumed =
        new FeedCursor(
            position.clusterId(),
            position.cursor(),
            new FeedCursor.Snapshot(position.cursor(), new ScanPosition(slot / 2, afterKey), slot));
    FeedCursor streaming = new FeedCursor(position.clusterId(), position.cursor(), null);

    assertThat(parseCursor(position.encode())).usingRecursiveComparison().isEqualTo(position);
    assertThat(parseCursor(resumed.encode())).usingRecursiveComparison().isEqualTo(resumed);
    assertThat(parseCursor(streaming.encode())).usingRecursiveComparison().isEqualTo(streaming);
  }

  @Property(seed = "1", tries = 2000)
  void damagedPositionIsParsedOrRefused(
      @ForAll @IntRange(max = 60) int offset,
      @ForAll byte damage,
      @ForAll @IntRange(max = 68) int length) {
    byte[] encoding = createPosition(7, ScanPosition.atSlot(5)).encode();
    encoding[offset] = damage;
    byte[] damaged = Arrays.copyOf(encoding, length);
    try {
      assertThat(parseCursor(damaged).encode()).isEqualTo(damaged);
    } catch (IllegalArgumentException e) {
      assertThat(e).hasMessageStartingWith("the feed position is invalid");
    }
  }

  @Test
  void refusesPositionOfAnotherPartitionOrTooManySites() {
    byte[] encoding = createPosition(7, ScanPosition.atSlot(5)).encode();

    assertThatThrownBy(() -> FeedCursor.parse(encoding, 1, PARTITION_COUNT))
        .hasMessageContaining("another partition");
    byte[] oversized =
        new FeedCursor(1, new SequenceVector(Limits.MAX_SITE_COUNT + 1), null).encode();
    assertThatThrownBy(() -> FeedCursor.parse(oversized, 0, PARTITION_COUNT))
        .hasMessageContaining("too many sites");
  }

  @Test
  void skippedFirstSnapshotMayLackLaterDeletesUntilItHasPassedItsInterruptedSlot() {
    SequenceVector skipCursor = createPosition(7, ScanPosition.atSlot(0)).cursor();
    SequenceVector laterCursor = createPosition(9, ScanPosition.atSlot(0)).cursor();
    FeedCursor.Snapshot first =
        new FeedCursor.Snapshot(new SequenceVector(), new ScanPosition(5, new byte[] {1}));
    FeedCursor.Snapshot resumed =
        new FeedCursor(1, skipCursor, first).createSkipSnapshot(ScanPosition.atSlot(0));
    FeedCursor inSlot = new FeedCursor(1, laterCursor, resumed.advanceTo(ScanPosition.atSlot(5)));
    FeedCursor pastSlot = new FeedCursor(1, laterCursor, resumed.advanceTo(ScanPosition.atSlot(6)));

    assertThat(inSlot.mayLackDeletes(skipCursor)).isFalse();
    assertThat(inSlot.mayLackDeletes(laterCursor)).isTrue();
    assertThat(pastSlot.mayLackDeletes(laterCursor)).isFalse();
    assertThat(inSlot.createSkipSnapshot(ScanPosition.atSlot(0)))
        .usingRecursiveComparison()
        .isEqualTo(resumed);
  }

  private static FeedCursor parseCursor(byte[] encoding) {
    return FeedCursor.parse(encoding, 0, PARTITION_COUNT);
  }

  private static FeedCursor createPosition(long sequence, ScanPosition next) {
    SequenceVector cursor = new SequenceVector(SITE_COUNT);
    cursor.set(1, sequence);
    return new FeedCursor(
        /* clusterId= */ -5, cursor, new FeedCursor.Snapshot(new SequenceVector(SITE_COUNT), next));
  }
}
