package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.spi.LogTrimmedException;
import io.lineal.core.spi.PartitionLog;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** What every {@link PartitionLog} promises. Each test starts with a log that is empty. */
public abstract class PartitionLogContract {
  protected abstract LogDriver getDriver();

  /** Returns the test's log as {@code replica}, 0 or 1, sees it. */
  protected abstract PartitionLog getLog(int replica);

  private BlockingWriter open(int replica) {
    return BlockingWriter.open(getDriver(), getLog(replica), Long.MAX_VALUE);
  }

  private void trim(BlockingWriter writer, long position) {
    writer.getWriter().trim(position);
    getDriver().runUntil(() -> writer.getWriter().getFirstPosition() > 1);
    assertThat(writer.getWriter().getFirstPosition()).isLessThanOrEqualTo(position);
  }

  @Test
  void startsEmptyAtEpochOne() {
    PartitionLog.Writer writer = BlockingWriter.open(getDriver(), getLog(0), 1).getWriter();

    assertThat(writer.getEpoch()).isEqualTo(1);
    assertThat(writer.getRecoveredPosition()).isZero();
    assertThat(writer.getFirstPosition()).isEqualTo(1);
  }

  @Test
  void recoversEveryCommittedEntryAcrossEpochs() {
    open(0).commit("a", "", "c");
    open(1);
    open(0).commit("d");

    BlockingWriter last = open(1);

    assertThat(last.getWriter().getEpoch()).isEqualTo(4);
    assertThat(last.getWriter().getRecoveredPosition()).isEqualTo(4);
    last.commit("e");
    assertThat(last.readTexts()).containsExactly("a", "", "c", "d", "e");
  }

  @Test
  void fencesThePreviousWriter() {
    BlockingWriter previous = open(0);
    previous.commit("a");
    BlockingWriter next = open(1);

    previous.send(new byte[] {'x'}, 1);

    assertThat(previous.awaitOutcome()).isFalse();
    next.commit("b");
    assertThat(open(0).readTexts()).containsExactly("a", "b");
  }

  @Test
  void recoversWhatAWriterCommitsDuringATakeover() {
    for (int round = 0; round < 20; round++) {
      BlockingWriter previous = open(0);
      for (int count = 0; count < round; count++) {
        previous.send(new byte[100], 8);
      }

      BlockingWriter next = open(1);

      previous.awaitOutcome();
      assertThat(next.getCommittedPosition())
          .isGreaterThanOrEqualTo(previous.getCommittedPosition());
      assertThat(next.readTexts()).hasSize((int) next.getCommittedPosition());
    }
  }

  @Test
  void storesTheLargestEntry() {
    byte[] incompressible = new byte[PartitionLog.MAX_ENTRY_BYTES];
    new Random(1).nextBytes(incompressible);
    open(0).commit(incompressible);

    assertThat(open(1).read(1, 1, 1)).containsExactly(incompressible);
  }

  @Test
  void boundsReadsByPositionAndSize() {
    BlockingWriter writer = open(0);
    for (int count = 0; count < 20; count++) {
      writer.commit(new byte[10_000]);
    }

    assertThat(writer.read(3, 5, 1 << 20)).hasSizeBetween(1, 3);
    assertThat(writer.read(1, 20, 25_000)).hasSizeBetween(1, 3);
  }

  @Test
  void keepsEntriesFromTheTrimPosition() {
    open(0).commit("a", "b");
    BlockingWriter writer = open(0);
    writer.commit("c", "d", "e");

    trim(writer, 4);

    assertThatThrownBy(() -> writer.read(1, 5, 100)).hasCauseInstanceOf(LogTrimmedException.class);
    assertThat(open(1).readTexts()).endsWith("d", "e");
  }

  @Test
  void keepsItsEndWhenEverythingIsTrimmed() {
    BlockingWriter writer = open(0);
    writer.commit("a", "b", "c");

    trim(writer, 4);

    assertThat(open(1).getWriter().getRecoveredPosition()).isEqualTo(3);
  }

  @Test
  void fencesNobodyWhenTheNeededPositionIsTrimmed() {
    BlockingWriter writer = open(0);
    writer.commit("a", "b", "c");
    trim(writer, 3);

    assertThatThrownBy(() -> BlockingWriter.open(getDriver(), getLog(1), 1))
        .hasCauseInstanceOf(LogTrimmedException.class);

    writer.commit("d");
    assertThat(open(1).getWriter().getEpoch()).isEqualTo(2);
  }

  @Test
  void ignoresTheTrimOfAFencedWriter() {
    BlockingWriter previous = open(0);
    previous.commit("a", "b", "c");
    BlockingWriter next = open(1);

    previous.getWriter().trim(3);

    next.commit("d", "e", "f");
    assertThat(open(0).readTexts()).isEqualTo(List.of("a", "b", "c", "d", "e", "f"));
  }

  @Test
  void keepsAFenceAfterItsEpochIsTrimmed() {
    BlockingWriter previous = open(0);
    previous.commit("a");
    BlockingWriter next = open(1);
    next.commit("b", "c", "d");
    trim(next, 4);

    previous.send(new byte[] {'x'}, 1);

    assertThat(previous.awaitOutcome()).isFalse();
  }
}
