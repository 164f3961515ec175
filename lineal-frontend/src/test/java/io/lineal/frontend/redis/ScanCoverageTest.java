package io.lineal.frontend.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.frontend.NodeContext;
import io.lineal.frontend.TestNode;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Node 0 is the preferred leader of partition 0, which has records. */
final class ScanCoverageTest {
  @AutoClose private final TestNode node = new TestNode();

  @Test
  void keepsAPartitionThatANodeHasLedDirectlyAfterItsStart() {
    NodeContext standby =
        new NodeContext(node.getClusterConfig(), node.getConfig(1), node.getSite(), node, null);
    SlotMap slots = new SlotMap(standby, 0, /* standalone= */ false);
    ScanCoverage coverage = new ScanCoverage(standby);
    node.setLeader(0, 1);
    coverage.sampleLeaders();
    node.setLeader(0, 0);

    assertThat(coverage.getOwnerIds(slots).getFirst()).isEqualTo(slots.getSelf().getId());
  }

  /** A client can have a topology from the node's earlier process, in which it led everything. */
  @Test
  void coversEveryPartitionAtANodeThatHasRestarted() {
    NodeContext standby =
        new NodeContext(node.getClusterConfig(), node.getConfig(1), node.getSite(), node, null);
    SlotMap slots = new SlotMap(standby, 0, /* standalone= */ false);
    int selfId = slots.getSelf().getId();
    assertThat(new ScanCoverage(standby).getOwnerIds(slots).getFirst()).isNotEqualTo(selfId);

    node.markRestarted();

    assertThat(new ScanCoverage(standby).getOwnerIds(slots)).containsOnly(selfId);
  }
}
