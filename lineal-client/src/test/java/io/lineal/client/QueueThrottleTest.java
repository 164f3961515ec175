package io.lineal.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** O9: a model of a connection whose server reads 100 requests in each millisecond. */
class QueueThrottleTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int CAPACITY = 100;

  private enum Kind {
    FIRST_REQUEST,
    LAST_REQUEST,
    PING
  }

  private record Item(Kind kind, long sentNanos) {}

  private long nowNanos;
  private final QueueThrottle throttle = new QueueThrottle(() -> nowNanos);
  private final Deque<Item> socket = new ArrayDeque<>();
  private final List<Long> delays = new ArrayList<>();
  private Random random = new Random(0);
  private long networkDelayNanos;
  private int maxInFlightCount = Integer.MAX_VALUE;
  private int probeCount;
  private int refusedCount;
  private int lastRequestCount;

  @ParameterizedTest
  @ValueSource(ints = {150, 300, 1000})
  void overloadKeepsTheServerBusyAndItsQueueShort(int offeredCount) {
    run(4000, offeredCount, CAPACITY);
    assertThat(delays).allMatch(nanos -> nanos < 1900 * MILLISECOND);
    run(2000, offeredCount, CAPACITY);
    assertThat(delays).hasSize(2000 * CAPACITY).allMatch(nanos -> nanos < 60 * MILLISECOND);
    assertThat(lastRequestCount).isBetween(2000 * CAPACITY * 45 / 100, 2000 * CAPACITY * 55 / 100);

    run(100, CAPACITY / 2, CAPACITY);
    run(1000, CAPACITY / 2, CAPACITY);
    assertThat(refusedCount).isZero();
    run(1, 100 * CAPACITY, CAPACITY);
    assertThat(refusedCount).isZero();
  }

  /** Pongs are then seconds apart at first, as with reads of large records. */
  @Test
  void queueOfASlowServerStaysShortAfterTheOnset() {
    run(12_000, 30, 1);
    run(4000, 30, 1);
    assertThat(delays).hasSize(4000).allMatch(nanos -> nanos < 100 * MILLISECOND);
  }

  @Test
  void burstIsAdmittedWhole() {
    run(20, 50 * CAPACITY, CAPACITY);
    assertThat(refusedCount).isZero();
  }

  @Test
  void shortPauseOfTheServerCausesNoRefusal() {
    run(1000, 60, CAPACITY);
    run(200, 60, 0);
    assertThat(refusedCount).isZero();
    run(1000, 60, CAPACITY);
    assertThat(refusedCount).isZero();
  }

  /** A cold JVM, or a host that loses CPU time. Its queue reaches 0.7 s. */
  @Test
  void slowdownThatFitsTheTimeoutCausesNoRefusal() {
    run(10_000, 60, CAPACITY);
    run(3500, 60, 50);
    assertThat(refusedCount).isZero();
    run(2000, 60, CAPACITY);
    assertThat(refusedCount).isZero();
  }

  @Test
  void slowdownRefusesOnlyWhatExceedsTheLongestQueue() {
    run(10_000, 60, CAPACITY);
    run(4000, 60, 40);
    assertThat(refusedCount).isBetween(1, 4000 * (60 - 40) - 700 * 40);
  }

  @Test
  void lastingSlowdownShortensTheQueue() {
    run(10_000, 60, CAPACITY);
    run(7000, 60, 40);
    run(2000, 60, 40);
    assertThat(delays).hasSize(2000 * 40).allMatch(nanos -> nanos < 60 * MILLISECOND);
  }

  @Test
  void refusalsByTheInFlightLimitStartAnOverload() {
    maxInFlightCount = 200 * CAPACITY;
    run(1500, 2 * CAPACITY, CAPACITY);
    run(2000, 2 * CAPACITY, CAPACITY);
    assertThat(delays).hasSize(2000 * CAPACITY).allMatch(nanos -> nanos < 60 * MILLISECOND);
  }

  /** The server reads fast for a while if it moves the requests to a queue of its own. */
  @Test
  void overloadResumesWithoutAnotherOnset() {
    run(4000, 2 * CAPACITY, CAPACITY);
    run(1000, 2 * CAPACITY, 3 * CAPACITY);
    run(2000, 2 * CAPACITY, CAPACITY);
    assertThat(delays).hasSize(2000 * CAPACITY).allMatch(nanos -> nanos < 600 * MILLISECOND);
  }

  @Test
  void callsThatWaitForRoomInTheOutputAreAPartOfTheQueue() {
    run(1000, CAPACITY * 14 / 10, CAPACITY);
    long backlogNanos = 250 * MILLISECOND;
    long deadlineNanos = nowNanos + 2000 * MILLISECOND;
    assertThat(throttle.refusesCall(backlogNanos, deadlineNanos)).isFalse();
    for (int index = 0; index < 500 * CAPACITY; index++) {
      throttle.countUnsentRequest();
    }
    assertThat(throttle.refusesCall(backlogNanos, deadlineNanos)).isTrue();
    throttle.clearUnsentRequests();
    assertThat(throttle.refusesCall(backlogNanos, deadlineNanos)).isFalse();
  }

  @Test
  void queueStaysShortAtASmallExcess() {
    run(4000, 3 * CAPACITY, CAPACITY);
    run(10_000, CAPACITY * 105 / 100, CAPACITY);
    assertThat(delays).hasSize(10_000 * CAPACITY).allMatch(nanos -> nanos < 80 * MILLISECOND);
  }

  /** A virtual machine on a busy host, which is below its capacity on average. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void jitterCausesNoRefusal(int seed) {
    random = new Random(seed);
    assertThat(runWithJitter(120_000, 60, /* maxPauseMillis= */ 600)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40, 120})
  void jitterDoesNotProlongAnOverload(int addedDelayMillis) {
    run(5000, 300, CAPACITY);
    networkDelayNanos = addedDelayMillis * MILLISECOND;
    runWithJitter(2000, 60, /* maxPauseMillis= */ 100);
    assertThat(runWithJitter(20_000, 60, /* maxPauseMillis= */ 100)).isZero();
  }

  /** Returns the refusals. The pauses have a Pareto distribution, and take a sixth of the time. */
  private int runWithJitter(int millis, int offeredCount, int maxPauseMillis) {
    int totalCount = 0;
    for (long endNanos = nowNanos + millis * MILLISECOND; nowNanos < endNanos; ) {
      run((int) Math.min(2 / (1 - random.nextDouble()), maxPauseMillis), offeredCount, 0);
      totalCount += refusedCount;
      run(random.nextInt(20, 120), offeredCount, CAPACITY);
      totalCount += refusedCount;
    }
    return totalCount;
  }

  /** The counts are for each millisecond. */
  private void run(int millis, int offeredCount, int servedCount) {
    delays.clear();
    refusedCount = 0;
    lastRequestCount = 0;
    for (int step = 0; step < millis; step++) {
      nowNanos += MILLISECOND;
      if (nowNanos % (Connection.CHECK_INTERVAL_MILLIS * MILLISECOND) == 0) {
        throttle.checkOverload(nowNanos, /* received= */ servedCount > 0);
        if (probeCount == 0 || servedCount > 0) {
          probeCount++;
          sendPing(true);
        }
      }
      sendRequests(offeredCount);
      serveRequests(servedCount);
    }
  }

  private void sendRequests(int count) {
    long backlogNanos =
        Connection.CHECK_INTERVAL_MILLIS * MILLISECOND * Math.max(probeCount - 1, 0);
    for (int index = 0; index < count; index++) {
      if (throttle.refusesCall(backlogNanos, nowNanos + 2000 * MILLISECOND)) {
        refusedCount++;
      } else if (socket.size() >= maxInFlightCount) {
        throttle.countRefusal();
        refusedCount++;
      } else {
        throttle.countRequest();
        socket.add(new Item(index < count / 2 ? Kind.FIRST_REQUEST : Kind.LAST_REQUEST, nowNanos));
      }
    }
    if (throttle.needsPing()) {
      sendPing(false);
    }
  }

  private void sendPing(boolean isProbe) {
    throttle.recordPing(nowNanos, isProbe);
    socket.add(new Item(Kind.PING, nowNanos));
  }

  private void serveRequests(int count) {
    for (int leftCount = count;
        leftCount > 0
            && !socket.isEmpty()
            && nowNanos - socket.element().sentNanos() >= networkDelayNanos; ) {
      Item item = socket.remove();
      if (item.kind() == Kind.PING) {
        probeCount -= throttle.recordPong(nowNanos) ? 1 : 0;
      } else {
        leftCount--;
        delays.add(nowNanos - item.sentNanos());
        lastRequestCount += item.kind() == Kind.LAST_REQUEST ? 1 : 0;
      }
    }
  }
}
