package io.lineal.frontend.diagnosis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.spi.SlowRequest;
import io.lineal.core.spi.WaitCause;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;
import io.lineal.security.AccessPolicy;
import io.lineal.status.SlowRequestReport;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class SlowRequestLogTest {
  private long nowNanos;
  private final SlowRequestLog log = new SlowRequestLog(0, site -> "site" + site, () -> nowNanos);

  @Test
  void manyForwardedRequestsDisplaceNoSlowDiskRead() {
    addRequest(WaitCause.DISK_READ, 25);
    for (int millis = 100; millis < 200; millis++) {
      addRequest(WaitCause.FORWARD, millis);
      addRequest(WaitCause.FORWARD, 100);
    }

    assertThat(listMillis(0)).containsExactly(199.0, 198.0, 197.0, 196.0, 195.0, 25.0);
    assertThat(listMillis(198)).containsExactly(199.0, 198.0);
  }

  @Test
  void keepsTheSlowestOfEachPeriodForTenMinutes() {
    for (int second = 0; second < 3600; second++) {
      nowNanos = SECONDS.toNanos(second);
      addRequest(WaitCause.QUEUEING, 10_000 - second);
    }
    assertThat(listMillis(0))
        .hasSize(60 * SlowRequestLog.MAX_ENTRIES_PER_CAUSE)
        .startsWith(10_000.0 - 3594);

    nowNanos += SECONDS.toNanos(600);
    assertThat(listMillis(0)).isEmpty();
  }

  private List<Double> listMillis(long minMillis) {
    return log.createReport(_ -> true, Integer.MAX_VALUE, minMillis).requests().stream()
        .map(SlowRequestReport.Entry::totalMillis)
        .toList();
  }

  private void addRequest(WaitCause cause, long millis) {
    long nanos = MILLISECONDS.toNanos(millis);
    ReadRequest read = new ReadRequest(0, Key.of("key"), 0, ReadLevel.LATEST, 0);
    log.addRequest(
        new SlowRequest(
            read,
            AccessPolicy.UNRESTRICTED,
            Status.OK,
            0,
            SlowRequest.NO_SITE,
            nanos,
            Map.of(cause, nanos)));
  }
}
