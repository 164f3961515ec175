package io.lineal.server.client;

import static io.lineal.protocol.Limits.checkRange;

import io.lineal.core.feed.FeedCursor;
import io.lineal.protocol.Limits;
import io.lineal.protocol.PullRequest;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.SiteNames;
import io.lineal.protocol.Slots;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.wire.ScanFrame;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks client input before it reaches a replica. Each method throws {@link
 * IllegalArgumentException}.
 */
final class RequestValidator {
  private static final long MAX_TIMEOUT_NANOS = Limits.MAX_TIMEOUT.toNanos();

  private RequestValidator() {}

  /** Returns {@code read}, with its deadline limited to the maximum timeout. */
  static ReadRequest validateRead(ReadRequest read, long nowNanos) {
    checkRange("minVersion", read.minVersion(), 0, Long.MAX_VALUE);
    long deadlineNanos = limitDeadline(read.deadlineNanos(), nowNanos);
    return deadlineNanos == read.deadlineNanos()
        ? read
        : new ReadRequest(
            read.requestId(), read.key(), deadlineNanos, read.level(), read.minVersion());
  }

  /** Returns {@code write}, with its deadline limited to the time for which T1 remembers its ID. */
  static WriteRequest validateWrite(WriteRequest write, List<String> siteNames, long nowNanos) {
    write.validate(siteNames.size());
    if (write.siteCount() > 1) {
      checkRange("siteCount", write.siteCount(), 0, SiteNames.countSites(siteNames));
    }
    if (write.masterSite() != WriteRequest.AUTOMATIC_MASTER
        && !SiteNames.hasSite(siteNames, write.masterSite())) {
      throw new IllegalArgumentException("masterSite " + write.masterSite() + " was removed");
    }
    long deadlineNanos = limitDeadline(write.deadlineNanos(), nowNanos);
    return deadlineNanos == write.deadlineNanos()
        ? write
        : write.withAttempt(write.requestId(), deadlineNanos);
  }

  /** Limits the past too: 2^63 ns ago, a moment later, compares as the distant future. */
  static long limitDeadline(long deadlineNanos, long nowNanos) {
    return nowNanos + Math.clamp(deadlineNanos - nowNanos, -MAX_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
  }

  static void validateScan(ScanFrame scan) {
    checkRange("slot", scan.from().slot(), 0, Slots.COUNT - 1);
    checkRange("the length of afterKey", scan.from().afterKey().length, 0, Limits.MAX_KEY_BYTES);
    checkRange("maxBytes", scan.maxBytes(), 1, Integer.MAX_VALUE);
  }

  /** Returns the position of {@code pull}, or null if it starts a feed. */
  static @Nullable FeedCursor validatePull(PullRequest pull, int partitionCount) {
    checkRange("partition", pull.partition(), 0, partitionCount - 1);
    return pull.position().length == 0
        ? null
        : FeedCursor.parse(pull.position(), pull.partition(), partitionCount);
  }
}
