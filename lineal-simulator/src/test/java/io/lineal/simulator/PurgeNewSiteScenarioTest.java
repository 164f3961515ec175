package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * G6: a new site can replay the inserts of purged keys from site 0, but not their deletes, which
 * site 1 has trimmed. Only the sweeps of its copy remove those records.
 */
class PurgeNewSiteScenarioTest extends PurgeScenario {
  private static final int NEW_SITE = 3;

  /** Enough for most ranges of a copy to have one. */
  private final List<Key> purgedKeys = createKeys("purged", 100);

  PurgeNewSiteScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 500);
    liveness.checkSitesServing();
    var _ = cluster.getLog(0).suspendTrimming();
    purgedKeys.forEach(key -> awaitVersion(update(1, key, "name")));
    purgedKeys.forEach(key -> deleteKey(1, key));
    createKeys("kept", 200).forEach(key -> awaitVersion(update(1, key, "name")));
    liveness.checkTombstonesRemoved();
    // The copy then takes several seconds.
    cluster.nodes.forEach(node -> node.getDevice().startFault(DiskDevice.Fault.SLOW));
    assertThat(cluster.siteChanger.addSite(1)).isEqualTo(NEW_SITE);
  }

  @Test
  void streamBringsNoPurgedRecordIntoARangeThatWasSwept() {
    cluster.network.stallStreams(0, NEW_SITE, 3 * SECOND);
    waitUntil(() -> cluster.timelines.getOwnMember(NEW_SITE).isAdmitted());
    Runnable heal =
        cluster.network.cutLinks(
            (source, target) -> source.site == 0 && target.site == NEW_SITE,
            /* buffersMessages= */ true);
    waitForPurge(() -> getCopyProgress() > 0.2);
    assertThat(listRevivedKeys()).isEmpty();

    heal.run();
    waitForPurge(this::hasFinishedCopy);

    assertThat(listRevivedKeys()).isEmpty();
  }

  @Test
  void keyThatIsInsertedDuringItsScanDoesNotKeepItsPurgedRecord() {
    cluster.network.stallStreams(1, NEW_SITE, 5 * SECOND);
    waitUntil(() -> listRevivedKeys().equals(purgedKeys));
    cluster.network.stallStreams(0, NEW_SITE, RETENTION);
    waitForPurge(() -> getCopyProgress() > 0.2);
    List<Runnable> deliveries =
        cluster.nodes.stream()
            .filter(node -> node.site != NEW_SITE)
            .map(node -> node.getStore().holdScanPages())
            .toList();
    environment.loop.runFor(SECOND / 2);

    purgedKeys.stream().map(key -> update(0, key, "email")).toList().forEach(this::awaitVersion);
    environment.loop.runFor(SECOND);
    deliveries.forEach(Runnable::run);
    waitForPurge(this::hasFinishedCopy);

    assertThat(listRevivedKeys()).isEmpty();
  }

  private Node getNewNode() {
    return cluster.getNodes(NEW_SITE).getFirst();
  }

  private double getCopyProgress() {
    return getNewNode().getStatus().siteCondition().progress();
  }

  private boolean hasFinishedCopy() {
    return getNewNode().getCursor().covers(getPurge(0).completed().end());
  }

  /** Returns the purged keys of which the new site stores the version from before the delete. */
  private List<Key> listRevivedKeys() {
    return purgedKeys.stream()
        .filter(key -> getNewNode().getStore().peekVersion(key) == 1)
        .toList();
  }

  private static List<Key> createKeys(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> Key.of(prefix + index)).toList();
  }
}
