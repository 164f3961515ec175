package io.lineal.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OneWayCutsTest {
  private final OneWayCuts cuts = new OneWayCuts();

  @Test
  void senderThatDoesNotHearThisNodeIsCutAfterTwoSecondsAndUntilItDoes() {
    runTicks(19, /* hearsThisNode= */ false);
    assertThat(cuts.isCut(1)).isFalse();

    runTicks(1, /* hearsThisNode= */ false);
    assertThat(cuts.isCut(1)).isTrue();
    assertThat(cuts.listSenders()).containsExactly(1);

    runTicks(1, /* hearsThisNode= */ true);
    assertThat(cuts.isCut(1)).isFalse();
  }

  private void runTicks(int tickCount, boolean hearsThisNode) {
    for (int tick = 0; tick < tickCount; tick++) {
      cuts.handleAnnouncement(1, hearsThisNode);
      cuts.advanceTick();
    }
  }
}
