package io.lineal.queue.journal;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SegmentPoolTest {
  @TempDir Path directory;

  @Test
  void keepsTheFileOfASpareThatIsCreatedDuringADeletion() throws Exception {
    FailingReads reads = new FailingReads();
    try (SegmentPool pool = new SegmentPool(directory, reads)) {
      pool.adjustSpares();
      JournalSegment deleted = requireNonNull(pool.takeSpare());
      // The allocator runs after the deletion has begun, and before the file is unlinked.
      reads.setCloseListener(() -> assertThatCode(pool::adjustSpares).doesNotThrowAnyException());

      pool.delete(deleted);

      reads.setCloseListener(() -> {});
      JournalSegment spare = requireNonNull(pool.takeSpare());
      assertThat(directory.resolve(spare.getNumber() + ".segment")).exists();
      assertThat(pool.findSegment(spare.getNumber())).isSameAs(spare);
    }
  }
}
