package io.lineal.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.Change;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * B12: sites 1 and 2 have logged an import by reference, as release 0.1.0 did, and are upgraded
 * before they checkpoint it. Their replay needs the origin once, and then no more.
 */
class UpgradedLogScenarioTest extends ScriptedScenario {
  private static final List<Integer> UPGRADED_SITES = List.of(1, 2);

  private long version;

  UpgradedLogScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void upgradeLogsWithAReference() {
    List<SimulatedLog> logs = UPGRADED_SITES.stream().map(cluster::getLog).toList();
    List<Runnable> upgrades = logs.stream().map(log -> log.converter.useFirstFormat()).toList();
    insertKeyThrough(1);
    logs.forEach(log -> log.converter.omitChanges(Change::isMutation));
    version = awaitVersion(update(0, KEY, "password"));
    liveness.checkConvergence();
    logs.forEach(log -> log.converter.omitChanges(_ -> false));
    upgrades.forEach(Runnable::run);
    restartUpgradedSites();
    liveness.checkConvergence();
    assertThat(environment.getCoverage()).containsKey(Coverage.INCOMPLETE_REPLICA);
  }

  @Test
  void siteThatRestartsDuringACutReadsTheImport() {
    var _ = cluster.network.isolateSite(1);
    restartUpgradedSites();

    assertThat(awaitVersion(readAny(1, KEY))).isEqualTo(version);
  }

  @Test
  void importSurvivesTheDestructionOfItsOriginAndOfAllStorageDisks() {
    destroySiteZero();
    UPGRADED_SITES.forEach(site -> restartWithEmptyDisks(cluster.getNodes(site)));
    rebuildSiteZero();
    liveness.checkConvergence();

    assertThat(cluster.timelines.getLatest(KEY).fields()).containsKey("password");
  }

  private void restartUpgradedSites() {
    for (int site : UPGRADED_SITES) {
      cluster.getNodes(site).forEach(Node::crash);
      cluster.getNodes(site).forEach(Node::start);
    }
  }
}
