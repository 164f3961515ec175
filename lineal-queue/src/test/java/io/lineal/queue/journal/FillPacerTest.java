package io.lineal.queue.journal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class FillPacerTest {
  private static final int CHUNK_COUNT = SegmentFormat.SEGMENT_BYTES / FillPacer.CHUNK_BYTES;

  private final FillPacer pacer = new FillPacer();

  private long computeFillNanos(long writeNanos) {
    return CHUNK_COUNT * (writeNanos + pacer.computePauseNanos(FillPacer.CHUNK_BYTES, writeNanos));
  }

  @Test
  void fillsTheFirstSparesWithoutPauses() {
    pacer.recordSegmentStart(SECONDS.toNanos(100));

    assertThat(computeFillNanos(0)).isZero();
  }

  @Test
  void endsAFillBeforeTheJournalNeedsTheNextSpare() {
    pacer.recordSegmentStart(0);
    pacer.recordSegmentStart(SECONDS.toNanos(2));

    assertThat(computeFillNanos(MILLISECONDS.toNanos(1))).isEqualTo(MILLISECONDS.toNanos(1500));

    pacer.recordSegmentStart(SECONDS.toNanos(3600));

    assertThat(computeFillNanos(0)).isLessThan(SECONDS.toNanos(4));
  }

  @Test
  void journalWithASteadyLowRateIsNotIdle() {
    pacer.recordSegmentStart(0);
    pacer.recordSegmentStart(SECONDS.toNanos(15));

    assertThat(pacer.isJournalIdle(SECONDS.toNanos(15 + 20))).isFalse();
    assertThat(pacer.isJournalIdle(SECONDS.toNanos(15 + 46))).isTrue();

    pacer.recordSegmentStart(SECONDS.toNanos(16));

    assertThat(pacer.isJournalIdle(SECONDS.toNanos(16 + 9))).isFalse();
    assertThat(pacer.isJournalIdle(SECONDS.toNanos(16 + 11))).isTrue();
  }

  @Test
  void takesAQuarterOfASlowDisk() {
    long writeNanos = MILLISECONDS.toNanos(100);

    assertThat(computeFillNanos(writeNanos)).isEqualTo(4 * CHUNK_COUNT * writeNanos);
  }

  @Test
  void skipsTheFillOnlyWhileSegmentsAreUsedQuickly() {
    pacer.recordSegmentStart(0);
    assertThat(pacer.shouldSkipFill()).isFalse();

    pacer.recordSegmentStart(SECONDS.toNanos(3));
    assertThat(pacer.shouldSkipFill()).isTrue();

    pacer.recordSegmentStart(SECONDS.toNanos(13));
    assertThat(pacer.shouldSkipFill()).isFalse();
  }
}
