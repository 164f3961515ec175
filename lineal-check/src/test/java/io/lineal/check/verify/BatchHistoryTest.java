package io.lineal.check.verify;

import static io.lineal.check.verify.HistoryBuilder.KEY;
import static io.lineal.check.verify.HistoryBuilder.createUpdate;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.check.history.Call.Protocol;
import io.lineal.check.history.Request;
import io.lineal.check.history.Request.Level;
import io.lineal.check.history.Response.Outcome;
import io.lineal.cluster.fault.Fault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Pipelines and multi-reads. The key has version 1, which call 1 wrote. */
final class BatchHistoryTest {
  private final HistoryBuilder history = new HistoryBuilder().addWrite(createUpdate(), 1);

  @ParameterizedTest
  @EnumSource
  void detectsReversedWrites(Protocol protocol) {
    history.startBatch(protocol).addWrite(createUpdate(), 3).addWrite(createUpdate(), 2);
    assertThat(history.findViolatedProperties()).containsExactly("P23");
  }

  @Test
  void detectsAWriteOfUnknownOutcomeThatOverwritesItsSuccessor() {
    history.startBatch(Protocol.JAVA).addFailure(createUpdate(), Outcome.UNKNOWN);
    history.addWrite(createUpdate(), 2).endBatch().addRead(Level.LATEST, 3, 2);
    assertThat(history.findViolatedProperties()).containsExactly("P23");
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP", "REDIS"})
  void detectsAReadThatMissesAnEarlierWrite(Protocol protocol) {
    history.startBatch(protocol).addWrite(createUpdate(), 2).addRead(Level.DEFAULT, 1, 1);
    assertThat(history.findViolatedProperties()).containsExactly("P23");
  }

  @Test
  void detectsAReadThatShowsALaterWrite() {
    history.startBatch(Protocol.REDIS).addRead(Level.DEFAULT, 2, 3).addWrite(createUpdate(), 2);
    assertThat(history.findViolatedProperties()).containsExactly("P23");
  }

  @Test
  void acceptsAJavaReadThatMissesAConcurrentWrite() {
    history.startBatch(Protocol.JAVA).addWrite(createUpdate(), 2).addRead(Level.DEFAULT, 1, 1);
    assertThat(history.findViolatedProperties()).isEmpty();
  }

  @Test
  void acceptsAPipelineInOrder() {
    history.startBatch(Protocol.REDIS).addRead(Level.DEFAULT, 1, 1).addWrite(createUpdate(), 2);
    history.addRead(Level.DEFAULT, 2, 3).addWrite(createUpdate(), 3);
    assertThat(history.findViolatedProperties()).isEmpty();
  }

  @Test
  void detectsAStaleRecordInAMultiRead() {
    history.addWrite(createUpdate(), 2).useSite(1).startBatch(Protocol.HTTP);
    history.addRead(Level.LATEST, 1, 1);
    assertThat(history.findViolatedProperties()).containsExactly("P6");
  }

  @Test
  void detectsMultiReadsThatFailDuringACutWhileSingleReadsSucceed() {
    history.addFault(Fault.Kind.CUT_SITE, 100_000, 0);
    for (int count = 0; count < 20; count++) {
      history.addRead(Level.ANY, 1, 1);
    }
    history
        .startBatch(Protocol.HTTP)
        .addFailure(Request.createRead(KEY, Level.ANY, 0), Outcome.REFUSED);
    assertThat(history.findViolatedProperties()).containsExactly("P14");
  }
}
