package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.spi.RecordStore;
import io.lineal.store.RecordStoreContract;
import java.util.function.BooleanSupplier;

/** The simulated store passes the same tests as the real one. */
class SimulatedStoreTest extends RecordStoreContract {
  private final Environment environment = new Environment(1);
  private SimulatedDisk disk = new SimulatedDisk();

  @Override
  protected RecordStore openStore() {
    disk = disk.createCrashImage(environment);
    SimulatedProcess process = new SimulatedProcess(environment, /* wallOriginMillis= */ 0);
    SimulatedStore store =
        new SimulatedStore(
            environment,
            FaultRates.NONE,
            process,
            disk,
            new DiskDevice(environment.loop),
            (_, _) -> {});
    process.setOnTaskEnd(store::endTask);
    return store;
  }

  @Override
  protected void runUntil(BooleanSupplier condition) {
    assertThat(environment.loop.runUntil(condition, 10 * SECOND)).isTrue();
  }
}
