package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.spi.PartitionLog;
import io.lineal.queue.LogDriver;
import io.lineal.queue.PartitionLogContract;

/** The simulated log passes the same tests as the real one. */
class SimulatedLogTest extends PartitionLogContract {
  private final Environment environment = new Environment(1);
  private final SimulatedLog log = new SimulatedLog(environment, FaultRates.NONE, _ -> {}, _ -> {});

  @Override
  protected LogDriver getDriver() {
    return condition -> assertThat(environment.loop.runUntil(condition, 10 * SECOND)).isTrue();
  }

  @Override
  protected PartitionLog getLog(int replica) {
    return log.connect(new SimulatedProcess(environment, /* wallOriginMillis= */ 0));
  }
}
