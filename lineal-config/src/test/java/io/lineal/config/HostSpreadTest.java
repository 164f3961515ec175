package io.lineal.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
  void sharesAHostOnlyAsFarAsItMust() {
    assertThat(HostSpread.computeLimit(List.of("a", "a", "a"), 2)).isEqualTo(2);
    assertThat(HostSpread.computeLimit(List.of("a", "a", "b", "b"), 3)).isEqualTo(2);
    assertThat(HostSpread.computeLimit(List.of("a", "a", "a", "a", "b"), 5)).isEqualTo(4);
  }

  private static String getHost(String node) {
    return node.substring(0, 1);
  }
}
