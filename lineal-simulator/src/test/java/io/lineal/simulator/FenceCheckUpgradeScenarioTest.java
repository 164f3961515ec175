package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.SiteCommand;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** R2 and R4 while the queue nodes may be of the previous release, which has no fence check. */
class FenceCheckUpgradeScenarioTest extends ScriptedScenario {
  FenceCheckUpgradeScenarioTest() {
    super(
        createConfiguration(/* importsByValue= */ true, 1 << 20, 1 << 30, FaultRates.NONE)
            .withInitialFormatLevel(FormatLevel.PREVIOUS));
  }

  @ParameterizedTest
  @EnumSource(names = {"MONOTONIC", "LATEST"})
  void readAwaitsACommitUntilTheLevelIsRaised(ReadLevel level) {
    liveness.checkConvergence();
    awaitVersion(update(0, KEY, "first"));
    liveness.checkConvergence();
    SimulatedLog log = cluster.getLog(0);
    long position = log.getLastPosition();

    assertThat(readVersion(level)).isEqualTo(1);
    assertThat(log.getFenceCheckCount()).isZero();
    assertThat(log.getLastPosition()).isGreaterThan(position);

    cluster
        .selectLeader(0)
        .run(replica -> replica.handleCommand(new SiteCommand.RaiseFormatLevel()));
    environment.loop.runFor(SECOND);

    assertThat(readVersion(level)).isEqualTo(1);
    assertThat(log.getFenceCheckCount()).isPositive();
  }

  private long readVersion(ReadLevel level) {
    long deadlineNanos = environment.loop.getNanos() + TIMEOUT;
    return awaitVersion(client.read(0, new ReadRequest(0, KEY, deadlineNanos, level, 0)));
  }
}
