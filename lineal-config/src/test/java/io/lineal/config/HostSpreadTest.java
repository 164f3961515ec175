package io.lineal.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HostSpreadTest {
  private static final List<String> NODES = List.of("a1", "a2", "a3", "b1", "b2", "c1");

  @Test
  void selectsDifferentHostsFromEveryIndex() {
    for (int index = 0; index < 2 * NODES.size(); index++) {
      assertThat(HostSpread.selectNodes(NODES, HostSpreadTest::getHost, index, 3))
          .map(HostSpreadTest::getHost)
          .containsExactlyInAnyOrder("a", "b", "c");
    }
  }

  @Test
  void givesEachPartitionOfALeaderAnotherStandbyOnAnotherHost() {
    List<String> nodes = List.of("a1", "a2", "b1", "b2", "c1", "c2");
    List<List<String>> replicas =
        IntStream.range(0, 4 * nodes.size())
            .mapToObj(index -> HostSpread.selectReplicas(nodes, HostSpreadTest::getHost, index, 2))
            .toList();

    assertThat(replicas)
        .doesNotHaveDuplicates()
        .noneMatch(pair -> getHost(pair.getFirst()).equals(getHost(pair.getLast())));
    for (int first = 0; first < replicas.size(); first += nodes.size()) {
      List<List<String>> ofOneThread = replicas.subList(first, first + nodes.size());
      assertThat(ofOneThread).map(List::getFirst).containsExactlyInAnyOrderElementsOf(nodes);
      assertThat(ofOneThread).map(List::getLast).containsExactlyInAnyOrderElementsOf(nodes);
    }
  }

  @Test
  void sharesAHostOnlyAsFarAsItMust() {
    assertThat(HostSpread.computeLimit(List.of("a", "a", "a"), 2)).isEqualTo(2);
    assertThat(HostSpread.computeLimit(List.of("a", "a", "b", "b"), 3)).isEqualTo(2);
    assertThat(HostSpread.computeLimit(List.of("a", "a", "a", "a", "b"), 5)).isEqualTo(4);
  }

  private static String getHost(String node) {
    return node.substring(0, 1);
  }
}
