package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.spi.LogTrimmedException;
import io.lineal.core.spi.PartitionLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** What every {@link PartitionLog} promises. Each test starts with a log that is empty. */
public abstract class PartitionLogContract {
  protected abstract LogDriver getDriver();

  /** Returns the test's log as {@code replica}, 0 or 1, sees it. */
  protected abstract PartitionLog getLog(int replica);

  private BlockingWriter openLog(int replica) {
    return BlockingWriter.open(getDriver(), getLog(replica), Long.MAX_VALUE);
  }

  private void trimLog(BlockingWriter writer, long position) {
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
    openLog(0).commit("a", "", "c");
    openLog(1);
    openLog(0).commit("d");

    BlockingWriter last = openLog(1);

    assertThat(last.getWriter().getEpoch()).isEqualTo(4);
    assertThat(last.getWriter().getRecoveredPosition()).isEqualTo(4);
    last.commit("e");
    assertThat(last.readTexts()).containsExactly("a", "", "c", "d", "e");
  }

  @Test
  void fencesThePreviousWriter() {
    BlockingWriter previous = openLog(0);
    previous.commit("a");
    BlockingWriter next = openLog(1);

    previous.send(new byte[] {'x'}, 1);

    assertThat(previous.awaitOutcome()).isFalse();
    next.commit("b");
    assertThat(openLog(0).readTexts()).containsExactly("a", "b");
  }

  @Test
  void confirmsAnEpochWithoutAnEntryUntilItIsFenced() {
    BlockingWriter writer = openLog(0);
    writer.commit("a");
    List<String> confirmations = new ArrayList<>();
    writer.getWriter().confirmEpoch(() -> confirmations.add("before the fence"));
    getDriver().runUntil(() -> !confirmations.isEmpty());
    BlockingWriter next = openLog(1);

    writer.getWriter().confirmEpoch(() -> confirmations.add("after the fence"));
    getDriver().runUntil(() -> writer.getFailure() != null || confirmations.size() > 1);

    assertThat(confirmations).containsExactly("before the fence");
    assertThat(next.readTexts()).containsExactly("a");
  }

  @Test
  void confirmsFenceChecksInOrderUntilItIsFenced() {
    BlockingWriter writer = openLog(0);
    writer.commit("a");
    List<Integer> confirmations = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      int number = index;
      writer.getWriter().checkFence(() -> confirmations.add(number));
    }
    assertThat(confirmations).isEmpty();
    getDriver().runUntil(() -> confirmations.size() == 3);
    openLog(1);

    writer.getWriter().checkFence(() -> confirmations.add(3));
    getDriver().runUntil(() -> writer.getFailure() != null || confirmations.size() > 3);

    assertThat(confirmations).containsExactly(0, 1, 2);
  }

  @Test
  void recoversWhatAWriterCommitsDuringATakeover() {
    for (int round = 0; round < 20; round++) {
      BlockingWriter previous = openLog(0);
      for (int count = 0; count < round; count++) {
        previous.send(new byte[100], 8);
      }

      BlockingWriter next = openLog(1);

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
    openLog(0).commit(incompressible);

    assertThat(openLog(1).read(1, 1, 1)).containsExactly(incompressible);
  }

  @Test
  void boundsReadsByPositionAndSize() {
    BlockingWriter writer = openLog(0);
    for (int count = 0; count < 20; count++) {
      writer.commit(new byte[10_000]);
    }

    assertThat(writer.read(3, 5, 1 << 20)).hasSizeBetween(1, 3);
    assertThat(writer.read(1, 20, 25_000)).hasSizeBetween(1, 3);
  }

  @Test
  void keepsEntriesFromTheTrimPosition() {
    openLog(0).commit("a", "b");
    BlockingWriter writer = openLog(0);
    writer.commit("c", "d", "e");

    trimLog(writer, 4);

    assertThatThrownBy(() -> writer.read(1, 5, 100)).hasCauseInstanceOf(LogTrimmedException.class);
    assertThat(openLog(1).readTexts()).endsWith("d", "e");
  }

  @Test
  void keepsItsEndWhenEverythingIsTrimmed() {
    BlockingWriter writer = openLog(0);
    writer.commit("a", "b", "c");

    trimLog(writer, 4);

    assertThat(openLog(1).getWriter().getRecoveredPosition()).isEqualTo(3);
  }

  @Test
  void fencesNobodyWhenTheNeededPositionIsTrimmed() {
    BlockingWriter writer = openLog(0);
    writer.commit("a", "b", "c");
    trimLog(writer, 3);

    assertThatThrownBy(() -> BlockingWriter.open(getDriver(), getLog(1), 1))
        .hasCauseInstanceOf(LogTrimmedException.class);

    writer.commit("d");
    assertThat(openLog(1).getWriter().getEpoch()).isEqualTo(2);
  }

  @Test
  void ignoresTheTrimOfAFencedWriter() {
    BlockingWriter previous = openLog(0);
    previous.commit("a", "b", "c");
    BlockingWriter next = openLog(1);

    previous.getWriter().trim(3);

    next.commit("d", "e", "f");
    assertThat(openLog(0).readTexts()).isEqualTo(List.of("a", "b", "c", "d", "e", "f"));
  }

  @Test
  void keepsAFenceAfterItsEpochIsTrimmed() {
    BlockingWriter previous = openLog(0);
    previous.commit("a");
    BlockingWriter next = openLog(1);
    next.commit("b", "c", "d");
    trimLog(next, 4);

    previous.send(new byte[] {'x'}, 1);

    assertThat(previous.awaitOutcome()).isFalse();
  }
}
