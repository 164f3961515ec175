package io.lineal.core.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.LogLimits;
import io.lineal.core.MemoryLimits;
import io.lineal.core.ReplicaSettings;
import io.lineal.core.format.SiteSet;
import io.lineal.core.message.ClockReading;
import io.lineal.core.message.Message;
import io.lineal.core.message.MessageCodec;
import io.lineal.core.partition.ExpiryClock;
import io.lineal.core.partition.Metrics;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.spi.Scheduler;
import io.lineal.core.spi.Transport;
import io.lineal.core.tick.ShardTicker;
import io.lineal.core.tick.TickSchedule;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.FormatLevel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SiteContactsTest {
  private static final long WALL_MILLIS = 1_800_000_000_000L;
  private static final long OLD_WALL_MILLIS = WALL_MILLIS - 10_000;

  @Test
  void readsTheClocksInPongsOfItsOwnPing() {
    ReplicaProcess process = new ReplicaProcess(0x1111_2222_3333_4444L);

    process.receivePongs(process.sendPing());

    assertThat(process.expiryClock.getEarliestMillis()).isEqualTo(OLD_WALL_MILLIS);
  }

  @Test
  void ignoresTheClocksInPongsOfAnEarlierProcessWithTheSameUptime() {
    Message.Ping ping = new ReplicaProcess(0x1111_2222_3333_4444L).sendPing();
    ReplicaProcess restarted = new ReplicaProcess(0x5555_6666_7777_8888L);
    restarted.sendPing();

    restarted.receivePongs(ping);

    assertThat(restarted.expiryClock.getEarliestMillis()).isEqualTo(WALL_MILLIS);
  }

  @Test
  void clockThatNoPeerTrustsStartsADeletionLimit() {
    ReplicaProcess process = new ReplicaProcess(0x1111_2222_3333_4444L);
    assertThat(process.expiryClock.getDeletionLimitMillis()).isEqualTo(ClockReading.UNKNOWN);

    process.nanos += Duration.ofSeconds(10).toNanos();

    assertThat(process.expiryClock.getDeletionLimitMillis()).isEqualTo(WALL_MILLIS);
  }

  @Test
  void clocksWithOppositeToleratedErrorsTrustEachOther() {
    ExpiryClock clock = new ReplicaProcess(0x1111_2222_3333_4444L).expiryClock;
    ClockReading reading =
        new ClockReading(WALL_MILLIS - 3000, ClockReading.UNKNOWN, ClockReading.UNKNOWN);

    clock.addReading(/* isLocal= */ false, 1, reading, /* requestNanos= */ 0);
    clock.trustMajorityTime(/* otherSiteCount= */ 1, /* localPeerCount= */ 0);

    assertThat(clock.isTrusted()).isTrue();
  }

  @Test
  void siteWhoseStreamArrivesCountsAsReachedUntilTheStreamingTimeout() {
    ReplicaProcess process = new ReplicaProcess(0x1111_2222_3333_4444L);
    ClockReading clocks = new ClockReading(WALL_MILLIS, ClockReading.UNKNOWN, ClockReading.UNKNOWN);
    process.contacts.handleMessage(3, new Message.Pong(1, process.sendPing().token(), clocks));

    for (int tickCount = 1; tickCount <= 70; tickCount++) {
      process.nanos += RunClock.TICK_NANOS;
      process.runClock.tick();
      process.contacts.recordStreamBatch(1);

      assertThat(process.contacts.isExceededBy(1 << 1)).isEqualTo(tickCount >= 26);
    }
  }

  /** Node 0 of a site of three, whose monotonic clock starts at 0. */
  private static final class ReplicaProcess implements Scheduler, Transport {
    private final List<Message> sentMessages = new ArrayList<>();
    private final ExpiryClock expiryClock = new ExpiryClock(this);
    private final RunClock runClock = new RunClock(this);
    private final SiteContacts contacts;
    private long nanos;

    ReplicaProcess(long startId) {
      ReplicaRuntime runtime =
          new ReplicaRuntime(
              createSettings(startId),
              this,
              new TickSchedule(ShardTicker.createSingle(this), this, 0),
              this,
              new Metrics(),
              expiryClock,
              _ -> {});
      contacts = new SiteContacts(runtime, runClock);
    }

    Message.Ping sendPing() {
      while (sentMessages.isEmpty()) {
        nanos += RunClock.TICK_NANOS;
        runClock.tick();
        expiryClock.tick();
        contacts.tick();
      }
      return (Message.Ping) sentMessages.getFirst();
    }

    void receivePongs(Message.Ping ping) {
      for (int node : List.of(1, 2)) {
        contacts.handleMessage(
            node,
            new Message.Pong(
                0,
                ping.token(),
                new ClockReading(OLD_WALL_MILLIS, ClockReading.UNKNOWN, ClockReading.UNKNOWN)));
      }
    }

    @Override
    public long getNanos() {
      return nanos;
    }

    @Override
    public long getWallMillis() {
      return WALL_MILLIS;
    }

    @Override
    public void send(int node, Lane lane, byte[] message) {
      sentMessages.add(MessageCodec.decode(message));
    }

    @Override
    public List<Integer> getReplicaNodes(int site) {
      return List.of(0, 1, 2);
    }

    @Override
    public boolean hasCapacity(int node, Lane lane) {
      return true;
    }

    @Override
    public long getLeaderSilenceNanos() {
      throw new UnsupportedOperationException();
    }

    @Override
    public DeadlineClock getDeadlineClock() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      throw new UnsupportedOperationException();
    }
  }

  private static ReplicaSettings createSettings(long startId) {
    Duration unused = Duration.ofSeconds(1);
    return new ReplicaSettings(
        0,
        SiteSet.ofFirst(1),
        0,
        0,
        1,
        startId,
        unused,
        unused,
        0,
        new MemoryLimits(0),
        0,
        () -> LogLimits.createFixed(0, 0),
        unused,
        unused,
        0,
        0,
        FormatLevel.CURRENT);
  }
}
