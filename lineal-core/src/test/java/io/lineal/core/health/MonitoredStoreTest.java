package io.lineal.core.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.SlotRange;
import io.lineal.core.message.Impairment;
import io.lineal.core.spi.RecordStore;
import io.lineal.core.spi.Scheduler;
import io.lineal.protocol.Key;
import io.lineal.protocol.Slots;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MonitoredStoreTest {
  private long nanos;

  @ParameterizedTest
  @CsvSource({"0, WRITES_STALLED", "5, WRITES_SLOW", "50, NONE"})
  void fullStoreIsJudgedByItsRateOfDeltas(int deltasPerTick, Impairment expected) {
    RunClock clock = new RunClock(createStub(Scheduler.class, (_, _, _) -> nanos));
    RecordStore fullStore =
        createStub(RecordStore.class, (_, method, _) -> method.getName().equals("isFull"));
    StoreMonitor monitor = new StoreMonitor(fullStore, clock, new SlotRange(0, Slots.COUNT));
    RecordStore store = new MonitoredStore(fullStore, monitor);

    for (int tickCount = 0; tickCount < 40; tickCount++) {
      for (int deltaCount = 0; deltaCount < deltasPerTick; deltaCount++) {
        store.putDelta(Key.of("user"), new byte[100], 0, 100);
      }
      nanos += RunClock.TICK_NANOS;
      clock.tick();
      monitor.tick();
    }

    assertThat(monitor.getImpairment()).isEqualTo(expected);
  }

  private static <T> T createStub(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
