package io.lineal.frontend.diagnosis;

import static io.lineal.frontend.diagnosis.HotKeyCounter.MAX_KEY_COUNT;
import static io.lineal.frontend.diagnosis.HotKeyCounter.MEAN_REQUESTS_PER_SAMPLE;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.Write;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.status.HotKeyReport;
import io.lineal.status.HotKeyReport.HotKey;
import io.lineal.status.KeyText;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class HotKeyCounterTest {
  private long nowNanos;
  private final HotKeyCounter counter = new HotKeyCounter(() -> nowNanos);

  @Test
  void findsKeysWithOnePercentOfTheRequestsAmongAMillionOthers() {
    Random random = new Random(1);
    for (int index = 0; index < 100_000; index++) {
      sampleRead(
          index % 100 == 0 ? "warm" : index % 50 == 1 ? "hot" : "user:" + random.nextInt(1_000_000),
          1);
    }
    nowNanos = SECONDS.toNanos(MEAN_REQUESTS_PER_SAMPLE);

    HotKeyReport report = counter.createReport(_ -> true, 2);

    assertThat(report.requestsPerSecond()).isEqualTo(100_000);
    assertThat(report.keys()).extracting(hot -> hot.keyText().key()).containsExactly("hot", "warm");
    assertThat(report.keys().getFirst().readsPerSecond())
        .isBetween(2000 - 100_000.0 / MAX_KEY_COUNT, 2000.0);
  }

  @Test
  void keepsABoundedNumberOfKeys() {
    for (int index = 0; index < 10 * MAX_KEY_COUNT; index++) {
      sampleRead("user:" + index, 50);
    }

    assertThat(listKeys()).hasSizeBetween(1, MAX_KEY_COUNT);
  }

  @Test
  void separatesReadsFromWritesAndOmitsAKeyWithOneSample() {
    Key binary = Key.wrap(new byte[] {(byte) 0xff});
    counter.recordSample(new ReadRequest(0, binary, 0, ReadLevel.ANY, 0));
    counter.recordSample(Write.delete().toRequest(0, binary, 0, 0));
    counter.recordSample(Write.delete().toRequest(0, binary, 0, 0));
    sampleRead("once", 1);
    nowNanos = SECONDS.toNanos(MEAN_REQUESTS_PER_SAMPLE);

    assertThat(listKeys()).containsExactly(new HotKey(new KeyText(null, "/w=="), 1, 2));
  }

  @Test
  void forgetsAKeyAfterAMinute() {
    sampleRead("old", 5);

    nowNanos = SECONDS.toNanos(59);
    assertThat(listKeys()).hasSize(1);
    nowNanos = SECONDS.toNanos(60);
    assertThat(listKeys()).isEmpty();
  }

  @Test
  void hiddenKeysDoNotCountTowardsTheLimit() {
    sampleRead("hidden", 9);
    sampleRead("visible", 2);

    assertThat(counter.createReport(Key.of("visible")::equals, 1).keys())
        .extracting(hot -> hot.keyText().key())
        .containsExactly("visible");
  }

  private List<HotKey> listKeys() {
    return counter.createReport(_ -> true, Integer.MAX_VALUE).keys();
  }

  private void sampleRead(String key, int count) {
    for (int index = 0; index < count; index++) {
      counter.recordSample(new ReadRequest(0, Key.of(key), 0, ReadLevel.ANY, 0));
    }
  }
}
