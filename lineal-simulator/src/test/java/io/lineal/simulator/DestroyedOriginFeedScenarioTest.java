package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.feed.FeedCursor;
import io.lineal.core.feed.FeedSource;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.Operation;
import io.lineal.protocol.PullRequest.Start;
import io.lineal.protocol.RecordFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** W1: site 1 has written after a record copy, whose predecessor only site 0 has. */
class DestroyedOriginFeedScenarioTest extends ScriptedScenario {
  private @Nullable FeedCursor position;
  private long version;

  DestroyedOriginFeedScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void writeAfterACopyAndDestroyItsOrigin() {
    insertKeyThrough(1);
    Node leader = cluster.selectLeader(1);
    position = new FeedCursor(leader.getClusterId(), leader.getCursor(), null);
    cluster.network.stallStreams(0, 1, 5 * SECOND);
    cluster.network.stallStreams(0, 2, 5 * SECOND);
    awaitVersion(update(0, KEY, "email"));
    awaitVersion(write(1, KEY, Operation.MOVE, Bytes.EMPTY, /* masterSite= */ 1));
    version = awaitVersion(update(1, KEY, "password"));
    Runnable heal = cluster.network.isolateSite(0);
    destroySiteZero();
    environment.loop.runFor(10 * SECOND); // The cut drops the stalled mutations.
    heal.run();
  }

  @Test
  @ExpectedToFail(
      value = "Bug 92: a feed waits for a destroyed origin until that is rebuilt or taken over",
      withExceptions = AssertionError.class)
  void feedDeliversTheWriteOfItsOwnSite() {
    assertThat(readVersionsForTwoMinutes()).contains(version);
  }

  @Test
  void rebuildEndsTheWait() {
    rebuildSiteZero();

    assertThat(readVersionsForTwoMinutes()).contains(version);
  }

  /** The Java client gives up after that time. */
  private List<Long> readVersionsForTwoMinutes() {
    List<Long> versions = new ArrayList<>();
    Consumer<ChangePage> onPage =
        page -> {
          position = FeedCursor.parse(page.position(), 0, 1);
          page.entries().forEach(entry -> versions.add(RecordFormat.getVersion(entry.record(), 0)));
        };
    for (int pullCount = 0; pullCount < 40; pullCount++) {
      FeedSource.Pull pull = new FeedSource.Pull(position, Start.CURRENT, onPage, _ -> {});
      cluster.selectLeader(1).run(replica -> replica.handlePull(pull));
      environment.loop.runFor(3 * SECOND);
    }
    return versions;
  }
}
