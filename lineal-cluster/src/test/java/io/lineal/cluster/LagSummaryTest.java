package io.lineal.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.ReplicaStatus;
import io.lineal.core.ReplicaStatus.SiteLag;
import io.lineal.core.SiteCondition;
import io.lineal.status.ReplicaReport;
import java.util.List;
import org.junit.jupiter.api.Test;

class LagSummaryTest {
  @Test
  void countsTheBacklogOfACutFromTheCursorsOfBothSites() {
    ReplicaStatus leader = createLeader(0, 100, new SiteLag(0, false, 0, 60_000, -1, 0));

    ClusterStatus.Lag lag =
        summarizeLag(List.of(leader), List.of(createLeader(0, 5100), createLeader(1, 9999)));

    assertThat(lag.formatSummary()).isEqualTo("from us-west: 5,000 messages, 60.0 s, unreachable");
    assertThat(lag.isCurrent()).isFalse();
  }

  @Test
  void averagesTheProgressAndTakesTheLongestRemainingTime() {
    ReplicaStatus copying = createLeader(0, 0, new SiteLag(0, true, 700, 9000, 0.5, 4200));
    ReplicaStatus replaying = createLeader(1, 0, new SiteLag(0, true, 300, 2000, -1, 1000));

    assertThat(summarizeLag(List.of(copying, replaying), List.of()).formatSummary())
        .isEqualTo("from us-west: 1,000 messages, 9.0 s, copy at 75%, 5 s remaining");
  }

  @Test
  void hasNoRemainingTimeWhileOnePartitionFallsFurtherBehind() {
    ReplicaStatus gaining = createLeader(0, 0, new SiteLag(0, true, 10, 2000, -1, 1000));
    ReplicaStatus losing = createLeader(1, 0, new SiteLag(0, true, 10, 2000, -1, -1));

    assertThat(summarizeLag(List.of(gaining, losing), List.of()).remainingMillis()).isNull();
  }

  private static ClusterStatus.Lag summarizeLag(
      List<ReplicaStatus> leaders, List<ReplicaStatus> originLeaders) {
    return LagSummary.summarizeLag(0, "us-west", leaders, originLeaders);
  }

  private static ReplicaStatus createLeader(int partition, long sequence, SiteLag... origins) {
    return new ReplicaStatus(
        partition,
        true,
        1,
        true,
        true,
        0,
        0,
        List.of(sequence, 0L),
        List.of(),
        0,
        1,
        List.of(origins),
        ReplicaReport.createStopped(partition, "").status().counters(),
        "",
        SiteCondition.UNKNOWN,
        List.of());
  }
}
