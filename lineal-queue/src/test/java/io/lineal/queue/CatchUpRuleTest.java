package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CatchUpRuleTest {
  @ParameterizedTest
  @CsvSource({
    "1, INCOMPLETE, '', false, true",
    "1, INCOMPLETE, '', true, false",
    "1, COPIED, '', true, true",
    "3, INCOMPLETE, INCOMPLETE INCOMPLETE, false, true",
    "3, INCOMPLETE, INCOMPLETE, false, false",
    "3, INCOMPLETE, CURRENT, true, false",
    "3, INCOMPLETE, CURRENT ORIGINAL, true, true",
    "3, INCOMPLETE, CURRENT INCOMPLETE, true, false",
    "3, COPIED, CURRENT, true, false",
    "3, COPIED, COPIED COPIED, true, true",
    "3, ORIGINAL, '', true, false",
    "3, ORIGINAL, ORIGINAL, true, true",
    "5, ORIGINAL, CURRENT, true, false",
    "5, INCOMPLETE, CURRENT CURRENT CURRENT, true, true",
    "5, INCOMPLETE, CURRENT CURRENT COPIED, true, false",
    "5, INCOMPLETE, CURRENT CURRENT INCOMPLETE INCOMPLETE, true, false"
  })
  void decidesWhetherANodeMayServe(
      int nodeCount, DiskState own, String peers, boolean hasHistory, boolean expected) {
    List<DiskState> peerStates =
        Arrays.stream(peers.split(" ", -1))
            .filter(name -> !name.isEmpty())
            .map(DiskState::valueOf)
            .toList();

    assertThat(CatchUpRule.isSatisfied(nodeCount, own, peerStates, hasHistory)).isEqualTo(expected);
  }
}
