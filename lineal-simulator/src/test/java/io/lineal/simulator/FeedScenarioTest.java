package io.lineal.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.feed.FeedCursor;
import io.lineal.core.feed.FeedSource;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** W1: a position is valid at every site of its cluster, and in no other cluster. */
class FeedScenarioTest extends ScriptedScenario {
  private final List<ChangePage> pages = new ArrayList<>();
  private final List<Status> refusals = new ArrayList<>();

  FeedScenarioTest() {
    super(/* importsByValue= */ false, /* retentionBytes= */ 1 << 20);
  }

  @Test
  void clusterThatWasCreatedAgainRefusesThePositionOfItsPredecessor() {
    liveness.checkConvergence();
    pullPage(0, null);
    FeedCursor position =
        FeedCursor.parse(pages.getFirst().position(), cluster.getSiteCount(), 0, 1);
    FeedCursor.Issuer issuer = position.issuer();
    FeedCursor.Issuer predecessor = new FeedCursor.Issuer(issuer.site(), 0, ~issuer.logId());

    pullPage(1, position);
    pullPage(1, new FeedCursor(predecessor, position.cursor(), null));

    assertThat(pages).hasSize(2);
    assertThat(refusals).containsExactly(Status.INVALID);
  }

  private void pullPage(int site, @Nullable FeedCursor position) {
    int answerCount = pages.size() + refusals.size();
    FeedSource.Pull pull =
        new FeedSource.Pull(position, /* withSnapshot= */ false, pages::add, refusals::add);
    cluster.selectLeader(site).run(replica -> replica.handlePull(pull));
    waitUntil(() -> pages.size() + refusals.size() > answerCount);
  }
}
