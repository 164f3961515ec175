package io.lineal.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.ChangeBatch;
import io.lineal.core.feed.FeedCursor;
import io.lineal.core.format.SequenceVector;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.ScanPosition;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class SkipCounterTest {
  private final SkipCounter counter =
      new SkipCounter(/* firstPartition= */ 0, /* partitionCount= */ 1);

  @Test
  void failsAtTheFourthSkipOfASnapshotThatGetsNoFurther() throws IOException {
    for (int count = 0; count < 3; count++) {
      addSnapshotPage(/* slot= */ 100, /* skipped= */ false);
      addSnapshotPage(/* slot= */ 0, /* skipped= */ true);
    }
    addSnapshotPage(/* slot= */ 100, /* skipped= */ false);

    assertThatThrownBy(() -> addSnapshotPage(/* slot= */ 0, /* skipped= */ true))
        .hasMessageContaining("trimmed faster");
  }

  @Test
  void continuesWhileEachSnapshotGetsFurther() throws IOException {
    for (int slot = 1; slot <= 10; slot++) {
      addSnapshotPage(slot, /* skipped= */ false);
      addSnapshotPage(/* slot= */ 0, /* skipped= */ true);
    }

    assertThat(counter.getSkippedPartitionCount()).isOne();
  }

  @Test
  void continuesWhileThePartitionCatchesUpBetweenSkips() throws IOException {
    for (int count = 0; count < 10; count++) {
      addSnapshotPage(/* slot= */ 0, /* skipped= */ true);
      addPage(new FeedCursor(1, new SequenceVector(), null), /* skipped= */ false);
    }

    assertThat(counter.getSkippedPartitionCount()).isOne();
  }

  private void addSnapshotPage(int slot, boolean skipped) throws IOException {
    FeedCursor.Snapshot snapshot =
        new FeedCursor.Snapshot(new SequenceVector(), ScanPosition.atSlot(slot));
    addPage(new FeedCursor(1, new SequenceVector(), snapshot), skipped);
  }

  private void addPage(FeedCursor position, boolean skipped) throws IOException {
    boolean current = position.snapshot() == null;
    counter.addBatch(
        new ChangeBatch(
            0, new ChangePage(List.of(), position.encode(), skipped, current, 1000, 0)));
  }
}
