package io.lineal.frontend.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Limits;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class ReadAheadTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final ConnectionLimits limits =
      new ConnectionLimits(1, /* sharedBytes= */ 0, Duration.ofDays(1), Duration.ofDays(1));
  private final ReadAhead readAhead =
      new ReadAhead(
          new ConnectionGuard(
              ArrivalTracker.createForServer(),
              limits,
              new BufferUsage().addConnection(InetAddress.getLoopbackAddress()),
              () -> false,
              null),
          /* readsRepliesLate= */ true);

  @Test
  void shedsNoRequestOfAClientThatReadsTooSlowlyToMakeItsChannelWritable() {
    channel.freezeTime();
    ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
    for (int index = 0; index < 10; index++) {
      output.addMessage(Unpooled.wrappedBuffer(new byte[100_000]), 100_000, channel.newPromise());
    }
    output.addFlush();

    runStallTimer(output::remove);
    assertThat(readAhead.shouldShedRequest()).isFalse();

    runStallTimer(() -> output.removeBytes(1000));
    assertThat(readAhead.shouldShedRequest()).isFalse();

    runStallTimer(() -> {});
    assertThat(readAhead.shouldShedRequest()).isTrue();
    channel.finishAndReleaseAll();
  }

  @Test
  void waitsTwentySecondsForTheReaderOfABulkLoad() {
    channel.freezeTime();
    ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
    output.addMessage(Unpooled.wrappedBuffer(new byte[100_000]), 100_000, channel.newPromise());
    output.addFlush();
    readAhead.updateState(channel, /* hasWaitingRequests= */ true, /* isBulk= */ true, () -> {});

    channel.advanceTimeBy(19, SECONDS);
    channel.runScheduledPendingTasks();
    assertThat(readAhead.shouldShedRequest()).isFalse();
    channel.advanceTimeBy(1, SECONDS);
    channel.runScheduledPendingTasks();
    assertThat(readAhead.shouldShedRequest()).isTrue();
    channel.finishAndReleaseAll();
  }

  private void runStallTimer(Runnable clientAction) {
    readAhead.updateState(channel, /* hasWaitingRequests= */ true, /* isBulk= */ false, () -> {});
    clientAction.run();
    channel.advanceTimeBy(Limits.DEFAULT_TIMEOUT.toNanos(), NANOSECONDS);
    channel.runScheduledPendingTasks();
  }
}
