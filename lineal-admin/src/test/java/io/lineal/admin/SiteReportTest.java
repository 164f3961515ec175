package io.lineal.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.admin.SiteReport.PartitionReport;
import io.lineal.core.ReplicaStatus;
import io.lineal.core.SiteCondition;
import io.lineal.core.TakeoverCondition;
import io.lineal.core.format.RestorePhase;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SiteReportTest {
  private static final int PARTITION_COUNT = 2;
  private static final int LEAVING_SITE = 1;

  /** {@link SiteAdmin} converts between the two enums by name. */
  @ParameterizedTest
  @EnumSource(SiteCondition.State.class)
  void hasEveryStateOfAReplica(SiteCondition.State state) {
    assertThat(SiteReport.State.values()).extracting(SiteReport.State::name).contains(state.name());
  }

  @Test
  void siteIsFormerOnceItHasLeftEveryPartition() {
    assertThat(listFormerSites(createLeader(0, true), createLeader(1, false))).isEmpty();
    assertThat(listFormerSites(createLeader(0, true), createLeader(1, true)))
        .containsExactly(LEAVING_SITE);
  }

  /** {@code site remove} unregisters a former site without waiting, which cannot be undone. */
  @Test
  void noSiteIsFormerWhileAPartitionHasNoLeader() {
    assertThat(listFormerSites(createLeader(0, true))).isEmpty();
    assertThat(listFormerSites(createLeader(0, true), createLeader(0, true))).isEmpty();
  }

  private static List<Integer> listFormerSites(ReplicaStatus... leaders) {
    List<PartitionReport> partitions =
        IntStream.range(0, PARTITION_COUNT).mapToObj(PartitionReport::createLeaderless).toList();
    return SiteReport.create("us-west", partitions, List.of(leaders)).formerSiteIds();
  }

  private static ReplicaStatus createLeader(int partition, boolean hasSiteLeft) {
    SiteCondition condition =
        new SiteCondition(
            SiteCondition.State.SERVING,
            0,
            0,
            List.of(),
            List.of(),
            RestorePhase.NONE,
            /* drainOrdered= */ false,
            /* drainedSites= */ List.of(),
            hasSiteLeft ? List.of(0) : List.of(0, LEAVING_SITE),
            hasSiteLeft ? List.of(LEAVING_SITE) : List.of(),
            TakeoverCondition.UNKNOWN);
    ReplicaStatus.Counters counters =
        new ReplicaStatus.Counters(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
    return new ReplicaStatus(
        partition, true, 1, true, true, 0, 0, List.of(), List.of(), 0, 0, List.of(), counters, "",
        condition, List.of());
  }
}
