package io.lineal.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ScheduleTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void multipliesTheRateOnlyDuringTheBurst() {
    Workload workload =
        WorkloadFile.read(Path.of("../workloads/overload.toml")).withWarmupSeconds(5);
    Schedule schedule = new Schedule(workload, 1000);

    assertThat(workload.burst()).isEqualTo(new Workload.Burst(3, 10, 30));
    assertDue(schedule, 15_000, 15);
    assertDue(schedule, 18_000, 16);
    assertDue(schedule, 105_000, 45);
    assertDue(schedule, 106_000, 46);
  }

  private static void assertDue(Schedule schedule, long requestNumber, int second) {
    assertThat(schedule.countDueRequests(second * SECOND)).isEqualTo(requestNumber);
    assertThat(schedule.getDueNanos(requestNumber)).isEqualTo(second * SECOND);
  }
}
