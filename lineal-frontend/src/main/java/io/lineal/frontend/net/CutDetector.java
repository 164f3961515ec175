package io.lineal.frontend.net;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;

/**
 * Ends a connection whose peer's host has been unreachable for 3 s. Its kernel would otherwise
 * deliver a request after the cut, when the client has long given up and written again. Keepalive
 * probes cover a connection without unacknowledged output. {@code TCP_USER_TIMEOUT} would cover the
 * others, but also ends those of clients that read slowly.
 */
final class CutDetector extends ChannelDuplexHandler {
  private static final int INTERVAL_SECONDS = 1;
  private static final int PROBE_COUNT = 2;
  private static final long MAX_SILENCE_MILLIS = SECONDS.toMillis(PROBE_COUNT * INTERVAL_SECONDS);
  private static final long MAX_ACK_DELAY_MILLIS = 200;

  private final EpollSocketChannel channel;
  private boolean isCheckScheduled;

  CutDetector(EpollSocketChannel channel) {
    this.channel = channel;
    channel
        .config()
        .setKeepAlive(true)
        .setTcpKeepIdle(INTERVAL_SECONDS)
        .setTcpKeepIntvl(INTERVAL_SECONDS)
        .setTcpKeepCnt(PROBE_COUNT);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    context.flush();
    if (!isCheckScheduled) {
      scheduleCheck();
    }
  }

  private void scheduleCheck() {
    isCheckScheduled = true;
    var _ = channel.eventLoop().schedule(this::checkOutput, INTERVAL_SECONDS, SECONDS);
  }

  private void checkOutput() {
    if (!channel.eventLoop().inEventLoop()) {
      channel.eventLoop().execute(this::checkOutput); // The connection has moved.
      return;
    }
    isCheckScheduled = false;
    if (!channel.isActive()) {
      return;
    }
    EpollTcpInfo info = channel.tcpInfo();
    if (info.retransmits() > 0
        && info.lastAckRecv() >= MAX_SILENCE_MILLIS
        && isLastSegmentUnanswered(info)) {
      var _ = channel.close();
    } else if (info.unacked() > 0) {
      scheduleCheck();
    }
  }

  /** A reader with a full buffer drops segments too, but its host answers each of them. */
  private static boolean isLastSegmentUnanswered(EpollTcpInfo info) {
    return info.lastDataSent() < info.lastAckRecv()
        && info.lastDataSent() > 2 * MICROSECONDS.toMillis(info.rtt()) + MAX_ACK_DELAY_MILLIS;
  }
}
