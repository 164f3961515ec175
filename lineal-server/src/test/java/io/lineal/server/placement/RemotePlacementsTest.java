package io.lineal.server.placement;

import static io.lineal.server.placement.RemotePlacements.SILENCE_ROUNDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.config.ClusterConfig;
import io.lineal.config.Placement;
import io.lineal.config.SitePlacement;
import io.lineal.server.TestConfigs;
import io.lineal.server.placement.NodeMessage.RemotePlacement;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Site 0 receives placements of site 1 from two sets of nodes, each with its own queue. */
class RemotePlacementsTest {
  private final ClusterConfig config = TestConfigs.create(Path.of("unused"), 2, 1, 1);
  private final SitePlacement original = createSite(/* queueId= */ 3, /* version= */ 1000);
  private final SitePlacement replacement = createSite(/* queueId= */ 5, /* version= */ 1);
  private final RemotePlacements placements = new RemotePlacements();
  private Placement stored = Placement.createInitial(config).replaceSite(original);

  @Test
  void emptyNodesReplaceASilentSiteUntilItReturns() {
    RemotePlacement empty = new RemotePlacement(replacement, SiteRank.EMPTY);
    runRounds(SILENCE_ROUNDS, empty);
    assertThat(stored.getSite(1)).isEqualTo(original);
    runRounds(1, empty);
    assertThat(stored.getSite(1)).isEqualTo(replacement);

    runRounds(1, empty, new RemotePlacement(original, SiteRank.ACTIVE));
    assertThat(stored.getSite(1)).isEqualTo(original);
  }

  @Test
  void siteThatKeepsSendingIsNotReplacedByNodesOfItsRankOrLower() {
    for (SiteRank rank : SiteRank.values()) {
      runRounds(
          2 * SILENCE_ROUNDS,
          new RemotePlacement(original, SiteRank.ACTIVE),
          new RemotePlacement(createSite(5, 2000), rank));

      assertThat(stored.getSite(1)).isEqualTo(original);
      assertThat(placements.isSilent(stored, 1)).isFalse();
    }
  }

  @Test
  void retiredNodesYieldToEmptyOnesAndNeverReturn() {
    RemotePlacement retired = new RemotePlacement(original, SiteRank.RETIRED);
    runRounds(1, retired, new RemotePlacement(replacement, SiteRank.EMPTY));
    runRounds(2 * SILENCE_ROUNDS, retired);

    assertThat(stored.getSite(1)).isEqualTo(replacement);
    assertThat(placements.isSilent(stored, 1)).isTrue();
  }

  @Test
  void cutOfBothSetsOfNodesChangesNothing() {
    runRounds(1, new RemotePlacement(original, SiteRank.ACTIVE));
    runRounds(3, new RemotePlacement(replacement, SiteRank.EMPTY));
    runRounds(2 * SILENCE_ROUNDS);

    assertThat(stored.getSite(1)).isEqualTo(original);
  }

  @Test
  void lowerVersionOfTheSameQueueIsTakenOnlyIfItPersists() {
    RemotePlacement older = new RemotePlacement(createSite(3, 999), SiteRank.ACTIVE);
    runRounds(SILENCE_ROUNDS, older);
    assertThat(stored.getSite(1)).isEqualTo(original);
    runRounds(1, older);
    assertThat(stored.getSite(1)).isEqualTo(older.placement());

    runRounds(1, new RemotePlacement(original, SiteRank.ACTIVE));
    assertThat(stored.getSite(1)).isEqualTo(original);
  }

  @Test
  void placementWithoutAQueueIdIsReplacedAtOnce() {
    stored = stored.replaceSite(createSite(0, Long.MAX_VALUE));
    runRounds(1, new RemotePlacement(replacement, SiteRank.EMPTY));

    assertThat(stored.getSite(1)).isEqualTo(replacement);
  }

  private SitePlacement createSite(long queueId, long version) {
    return SitePlacement.createInitial(config, 1, version).withQueueId(queueId);
  }

  private void runRounds(int roundCount, RemotePlacement... messages) {
    for (int round = 0; round < roundCount; round++) {
      for (RemotePlacement message : messages) {
        placements.addOffer(message);
      }
      stored = placements.mergeOffers(stored);
      placements.advanceRound();
    }
  }
}
