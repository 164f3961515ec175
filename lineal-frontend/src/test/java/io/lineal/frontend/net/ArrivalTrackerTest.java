package io.lineal.frontend.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.Limits;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.FastThreadLocal;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class ArrivalTrackerTest {
  private static final Duration SUSPENSION = Duration.ofMillis(1100);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** A thread keeps its {@link PollClock}, which runs only on the channel that started it. */
  @BeforeEach
  void removePollClock() {
    FastThreadLocal.removeAll();
  }

  @Test
  void chargesInputThatWaitedInTheSenderDuringALongSuspension() throws InterruptedException {
    ArrivalTracker tracker = ArrivalTracker.createForServer();
    EmbeddedChannel channel = new EmbeddedChannel(tracker);
    tracker.setSuspended(true);
    long suspensionNanos = DeadlineClock.SYSTEM.getNanos();
    Thread.sleep(SUSPENSION);
    runPolls(channel);
    long resumptionNanos = DeadlineClock.SYSTEM.getNanos();
    tracker.setSuspended(false);

    readShortInput(channel);
    readShortInput(channel);
    assumeThat(DeadlineClock.SYSTEM.getNanos() - resumptionNanos)
        .as("the duration of two reads, which the tracker allows 1 s")
        .isLessThan(Duration.ofSeconds(1).toNanos());
    assertThat(tracker.completeRequest().earliestNanos() - suspensionNanos).isNotPositive();

    runPolls(channel);
    readShortInput(channel);
    assertThat(tracker.completeRequest().earliestNanos() - suspensionNanos).isPositive();
    channel.finishAndReleaseAll();
  }

  @Test
  void chargesInputThatWaitedInTheSenderBehindAnExpiredRequest() {
    ArrivalTracker tracker = ArrivalTracker.createForServer();
    EmbeddedChannel channel = new EmbeddedChannel(tracker);
    channel.freezeTime();
    long nowNanos = DeadlineClock.SYSTEM.getNanos();
    long expiredNanos = nowNanos - Duration.ofHours(1).toNanos();
    tracker.setSuspended(true);
    tracker.recordReply(new Arrival(expiredNanos, expiredNanos));
    tracker.setSuspended(false);

    readShortInput(channel);
    readShortInput(channel);
    assumeThat(DeadlineClock.SYSTEM.getNanos() - nowNanos)
        .as("the duration of two reads, which the tracker allows 1 s")
        .isLessThan(Duration.ofSeconds(1).toNanos());
    assertThat(tracker.completeRequest().earliestNanos() - expiredNanos).isNotPositive();
    channel.finishAndReleaseAll();
  }

  /**
   * All input is sent before the first suspension. After each one, a read empties the socket, which
   * the sender then refills. No request has expired at the node.
   */
  @Test
  @ExpectedToFail(
      value = "Bug 284: the wait in a sender's buffer is not charged if no command takes 2 s",
      withExceptions = AssertionError.class)
  void chargesInputThatWaitedInTheSenderDuringManyShortSuspensions() throws InterruptedException {
    ArrivalTracker tracker = ArrivalTracker.createForServer();
    EmbeddedChannel channel = new EmbeddedChannel(tracker);
    long sentNanos = DeadlineClock.SYSTEM.getNanos();
    long readNanos = sentNanos;
    long maxStepNanos = 0;
    Arrival arrival;
    do {
      tracker.setSuspended(true);
      Thread.sleep(POLL_INTERVAL);
      channel.runScheduledPendingTasks();
      tracker.setSuspended(false);
      readShortInput(channel);
      arrival = tracker.completeRequest();
      tracker.recordReply(arrival);
      long nowNanos = DeadlineClock.SYSTEM.getNanos();
      maxStepNanos = Math.max(maxStepNanos, nowNanos - readNanos);
      readNanos = nowNanos;
    } while (readNanos - sentNanos < Limits.DEFAULT_TIMEOUT.toNanos());
    channel.finishAndReleaseAll();

    assumeThat(maxStepNanos)
        .as("the longest suspension, which the tracker charges from 1 s on")
        .isLessThan(Duration.ofMillis(500).toNanos());
    assertThat(arrival.earliestNanos() - sentNanos).isNotPositive();
  }

  /** Runs the {@link PollClock} for longer than it stands still after a pause. */
  private static void runPolls(EmbeddedChannel channel) throws InterruptedException {
    for (int index = 0; index < 20; index++) {
      Thread.sleep(POLL_INTERVAL);
      channel.runScheduledPendingTasks();
    }
  }

  private static void readShortInput(EmbeddedChannel channel) {
    channel.writeInbound(Unpooled.buffer(2).writeByte(0));
  }
}
