package io.lineal.server.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.status.MonitoringStatus.Failover;
import io.lineal.status.MonitoringStatus.Verification;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MonitoringEventsTest {
  @TempDir Path directory;

  @Test
  void eventsOutlastARestart() {
    Verification newest = new Verification(1, 2000, 0, true, true);
    try (MonitoringEvents events = MonitoringEvents.load(directory.resolve("file"))) {
      events.setVerification(new Verification(1, 1000, 5, true, true));
      events.setVerification(newest);
      events.addFailover(3);
    }

    try (MonitoringEvents events = MonitoringEvents.load(directory.resolve("file"))) {
      assertThat(events.listRecentFailovers()).extracting(Failover::partition).containsExactly(3);
      assertThat(events.listVerifications()).containsExactly(newest);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "{\"format\":",
        "{\"format\":2,\"verifications\":[{\"partition\":1}]}",
        "{\"format\":1,\"failovers\":[{\"partition\":1,\"time_millis\":1000}]}"
      })
  void damagedNewerOrExpiredContentIsIgnored(String content) throws IOException {
    try (MonitoringEvents events =
        MonitoringEvents.load(Files.writeString(directory.resolve("file"), content))) {
      assertThat(events.listRecentFailovers()).isEmpty();
      assertThat(events.listVerifications()).isEmpty();
    }
  }
}
