package io.lineal.core.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.SlotRange;
import io.lineal.core.message.Impairment;
import io.lineal.core.spi.RecordStore;
import io.lineal.core.spi.Scheduler;
import io.lineal.core.tick.ReadCounter;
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
    StoreMonitor monitor =
        new StoreMonitor(fullStore, clock, new ReadCounter(), new SlotRange(0, Slots.COUNT));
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

  @ParameterizedTest
  @CsvSource({"20, NONE", "28, WRITES_STALLED"})
  void fullStoreMayWaitOneSecondForABusyDisk(int tickCount, Impairment expected) {
    RunClock clock = new RunClock(createStub(Scheduler.class, (_, _, _) -> nanos));
    RecordStore store =
        createStub(
            RecordStore.class, (_, method, _) -> method.getName().matches("isFull|isDiskWriting"));
    StoreMonitor monitor =
        new StoreMonitor(store, clock, new ReadCounter(), new SlotRange(0, Slots.COUNT));

    for (int tick = 0; tick < tickCount; tick++) {
      nanos += RunClock.TICK_NANOS;
      clock.tick();
      monitor.tick();
    }

    assertThat(monitor.getImpairment()).isEqualTo(expected);
  }

  /** One load waits for 40 ticks, while the shard's other replicas complete reads. */
  @ParameterizedTest
  @CsvSource({
    "50, 0, READS_STALLED",
    "50, 10, READS_STALLED",
    "50, 100, NONE",
    "90, 24, NONE",
    "200, 0, NONE"
  })
  void waitingLoadBlamesTheDiskOnlyIfAPunctualShardCompletesFewReads(
      int tickMillis, int readsPerTick, Impairment expected) {
    RunClock clock = new RunClock(createStub(Scheduler.class, (_, _, _) -> nanos));
    RecordStore store = createStub(RecordStore.class, (_, _, _) -> false);
    ReadCounter shardReads = new ReadCounter();
    StoreMonitor monitor =
        new StoreMonitor(store, clock, shardReads, new SlotRange(0, Slots.COUNT));
    new MonitoredStore(store, monitor).load(Key.of("user"), () -> {});

    for (int tickCount = 0; tickCount < 40; tickCount++) {
      for (int readCount = 0; readCount < readsPerTick; readCount++) {
        shardReads.countRead();
      }
      nanos += tickMillis * 1_000_000L;
      clock.tick();
      monitor.tick();
    }

    assertThat(monitor.getImpairment()).isEqualTo(expected);
  }

  private static <T> T createStub(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
