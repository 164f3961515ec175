package io.lineal.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.status.MembershipReport;
import io.lineal.status.MembershipReport.QueueMember;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueueGrowthTest {
  private long nowNanos;
  private final QueueGrowth growth = new QueueGrowth(() -> nowNanos);

  @Test
  void namesTheNodeThatHasStalledAGrowth() throws IOException {
    MembershipReport report = createReport(5, /* voterCount= */ 3, /* readyCount= */ 4);
    assertThat(growth.isFinished(report)).isFalse();

    nowNanos += QueueGrowth.STALL_TIMEOUT.toNanos();

    assertThatThrownBy(() -> growth.isFinished(report))
        .hasMessageContainingAll("3 of 5 votes", "not ready: host4:1;");
  }

  @Test
  void waitsWhileAllNodesAreReady() throws IOException {
    nowNanos += QueueGrowth.STALL_TIMEOUT.toNanos();

    assertThat(growth.isFinished(createReport(5, /* voterCount= */ 3, /* readyCount= */ 5)))
        .isFalse();
    assertThat(growth.isFinished(createReport(5, /* voterCount= */ 3, /* readyCount= */ 4)))
        .isFalse();
    assertThat(growth.isFinished(createReport(5, /* voterCount= */ 5, /* readyCount= */ 5)))
        .isTrue();
  }

  @Test
  void replacementOfOneOfThreeNodesNeedsNoGrowth() throws IOException {
    assertThat(growth.isFinished(createReport(4, /* voterCount= */ 3, /* readyCount= */ 3)))
        .isTrue();
  }

  @Test
  void nodeThatThePreviousReleaseReportsIsInTheDefaultGroup() throws IOException {
    String json =
        "{'address':'host:1','draining':false,'ready':true,'voter':true,'log_count':1}"
            .replace('\'', '"');

    assertThat(Json.parse(json.getBytes(UTF_8), QueueMember.class).group()).isEqualTo(1);
  }

  private static MembershipReport createReport(int nodeCount, int voterCount, int readyCount) {
    List<QueueMember> nodes =
        IntStream.range(0, nodeCount)
            .mapToObj(
                index ->
                    new QueueMember(
                        "host" + index + ":1",
                        /* group= */ 1,
                        /* draining= */ false,
                        index < readyCount,
                        index < voterCount,
                        /* logCount= */ 1))
            .toList();
    return new MembershipReport(
        "west", /* storageStable= */ true, 0, List.of(), /* queueStable= */ true, nodes);
  }
}
