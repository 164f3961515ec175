package io.lineal.queue.journal;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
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

  private static long countThreadWrittenBytes() throws IOException {
    return Long.parseLong(
        Files.readAllLines(Path.of("/proc/thread-self/io")).get(1).replace("wchar: ", ""));
  }

  @Test
  void allocatesTheSpareOfABusyJournalWithoutWritingIt() throws Exception {
    try (SegmentPool pool = new SegmentPool(directory, new FailingReads())) {
      pool.adjustSpares();
      pool.adjustSpares();
      pool.takeSpare();
      pool.takeSpare();
      long initialBytes = countThreadWrittenBytes();

      pool.adjustSpares();

      assertThat(countThreadWrittenBytes() - initialBytes).isLessThan(1 << 20);
      JournalSegment spare = requireNonNull(pool.takeSpare());
      assertThat(spare.loadHeader()).isTrue();
      assertThat(spare.scan(ByteBuffer.allocate(SegmentFormat.SEGMENT_BYTES), (_, _) -> {}))
          .isEqualTo(new JournalSegment.Scan(SegmentFormat.BLOCK_BYTES, false, false, 0));
    }
  }
}
