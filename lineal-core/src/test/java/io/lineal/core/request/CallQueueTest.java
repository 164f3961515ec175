package io.lineal.core.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.lineal.core.spi.Responder;
import io.lineal.core.spi.WaitCause;
import io.lineal.protocol.Key;
import io.lineal.protocol.OverloadCause;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** O2: a queue and a window before a stage that completes 10 calls in each millisecond. */
class CallQueueTest implements CallQueue.Calls {
  private static final long MILLISECOND = 1_000_000;
  private static final long TIMEOUT_NANOS = 2000 * MILLISECOND;
  private static final int CAPACITY = 10;
  private static final int FLOOR_COUNT = 256;

  private final SharedPool pool = new SharedPool();
  private final LatencyWindow window = new LatencyWindow(pool.new Share(), FLOOR_COUNT, 16);
  private final CallQueue queue =
      new CallQueue(
          this, WaitCause.QUEUEING, OverloadCause.WRITE_QUEUE, Long.MAX_VALUE, window::hasRoom);
  private final Deque<Work> stage = new ArrayDeque<>();
  private final Client heavy = new Client();
  private final Client light = new Client();
  private long minLatencyNanos = 5 * MILLISECOND;
  private long nowNanos;
  private final Deque<Runnable> tasks = new ArrayDeque<>();

  private record Work(Call call, long startCount, long startNanos) {}

  @ParameterizedTest
  @ValueSource(ints = {15, 30, 100})
  void overloadRefusesOnlyTheExcessOfTheHeavyClient(int offeredCount) {
    run(2000, offeredCount, CAPACITY);
    assertThat(heavy.latencies).allMatch(nanos -> nanos < 600 * MILLISECOND);
    assertThat(light.refusedCount).isZero();
    run(2000, offeredCount, CAPACITY);
    assertThat(heavy.latencies)
        .hasSizeGreaterThan(2000 * (CAPACITY - 1) * 99 / 100)
        .allMatch(nanos -> nanos < 100 * MILLISECOND);
    assertThat(light.refusedCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 1000})
  void stallBelowTheCapacityCausesNoRefusal(int stallMillis) {
    int capacity = stallMillis == 400 ? CAPACITY : 10 * CAPACITY;
    run(500, 8, capacity);
    run(stallMillis, 8, 0);
    assertThat(heavy.refusedCount).isZero();
    run(5000, 8, capacity);
    assertThat(heavy.refusedCount).isZero();
  }

  @Test
  void backlogThatShrinksCausesNoRefusal() {
    run(500, 7, CAPACITY);
    run(900, 7, 0);
    run(5000, 7, CAPACITY);
    assertThat(heavy.refusedCount).isZero();
  }

  /** A fixed number of callers at a slow stage, as at a site that has just restarted. */
  @Test
  void queueOfConstantLengthCausesNoRefusal() {
    run(1, 700 * CAPACITY, CAPACITY);
    run(5000, CAPACITY - 1, CAPACITY);
    assertThat(heavy.refusedCount).isZero();
    assertThat(heavy.latencies.getLast()).isGreaterThan(CallQueue.MAX_BURST_WAIT_NANOS);
  }

  @Test
  void shortStallsDoNotProlongAnOverload() {
    run(2000, 30, CAPACITY);
    int refusedCount = 0;
    for (int stall = 0; stall < 30; stall++) {
      run(40, 7, 0);
      refusedCount += stall < 5 ? 0 : heavy.refusedCount;
      run(200, 7, CAPACITY);
      refusedCount += stall < 5 ? 0 : heavy.refusedCount;
    }
    assertThat(refusedCount).isZero();
  }

  @Test
  void longStallRefusesWaitingCallsBeforeTheirDeadline() {
    run(1900, 5, 0);
    assertThat(stage).hasSize(FLOOR_COUNT);
    assertThat(heavy.refusedCount).isGreaterThan(500 * 5);
  }

  @Test
  void burstIsAdmittedWholeOnceAnOverloadHasEnded() {
    run(2000, 30, CAPACITY);
    run(400, 0, CAPACITY);
    run(1, 1000 * CAPACITY, CAPACITY);
    run(1300, 0, CAPACITY);
    assertThat(heavy.refusedCount).isZero();
    assertThat(queue.isIdle()).isTrue();
  }

  @Test
  void stageWithALongLatencyGetsMoreThanTheFloor() {
    minLatencyNanos = 60 * MILLISECOND;
    run(3000, 100, 1000);
    run(3000, 100, 1000);
    assertThat(heavy.latencies.size() + light.latencies.size())
        .isCloseTo(2 * FLOOR_COUNT * 3000 / 60, withinPercentage(10));
  }

  @Test
  void stalledPartitionLeavesOthersTheirShareOfTheFloor() {
    SharedPool.Share stalled = pool.new Share();
    stalled.add(100 * FLOOR_COUNT);
    run(100, 10, 0);
    assertThat(stage).hasSize(FLOOR_COUNT / 2);
    stalled.close();
    stalled.add(-1);
    run(1, 0, 0);
    assertThat(stage).hasSize(FLOOR_COUNT);
  }

  /** The counts are for each millisecond, in which the light client sends one call. */
  private void run(int millis, int offeredCount, int servedCount) {
    for (Client client : List.of(heavy, light)) {
      client.latencies.clear();
      client.refusedCount = 0;
    }
    for (int step = 0; step < millis; step++) {
      nowNanos += MILLISECOND;
      for (int index = 0; index <= offeredCount; index++) {
        ReadRequest read =
            new ReadRequest(0, Key.of("key"), nowNanos + TIMEOUT_NANOS, ReadLevel.ANY, 0);
        resume(new Call(read, index < offeredCount ? heavy : light, 0));
      }
      for (int index = 0; index < servedCount && hasDueWork(); index++) {
        Work work = stage.remove();
        window.finishWork(1, work.startCount(), nowNanos - work.startNanos(), 30 * MILLISECOND);
        ((Client) work.call().responder)
            .latencies.add(nowNanos + TIMEOUT_NANOS - work.call().request.deadlineNanos());
      }
      queue.resumeCalls();
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
    }
  }

  private boolean hasDueWork() {
    return !stage.isEmpty() && nowNanos - stage.element().startNanos() >= minLatencyNanos;
  }

  @Override
  public long readClock() {
    return nowNanos;
  }

  @Override
  public void suspend(Call call, WaitCause cause) {}

  @Override
  public void resume(Call call) {
    if (queue.admitOrEnqueue(call)) {

      stage.add(new Work(call, window.startWork(1), nowNanos));
    }
  }

  @Override
  public void defer(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void refuseSuspended(Call call, OverloadCause cause) {
    ((Client) call.responder).refusedCount++;
  }

  private static final class Client implements Responder {
    final List<Long> latencies = new ArrayList<>();
    int refusedCount;

    @Override
    public void respond(
        long requestId, Status status, int affectedCount, byte[] record, int length) {}

    @Override
    public Object getClient() {
      return this;
    }
  }
}
