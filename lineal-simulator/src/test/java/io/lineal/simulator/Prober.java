package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;

import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;

/** Reads at the moments at which a stale answer is possible, which random reads seldom hit. */
final class Prober {
  private final Cluster cluster;

  Prober(Cluster cluster) {
    this.cluster = cluster;
  }

  /** F4, B5: compares what a replica serves after a change of role with what it served before. */
  void readAllKeys(Node node) {
    cluster
        .timelines
        .getKeys()
        .forEach(
            key -> {
              submitRead(node, key, ReadLevel.ANY);
              if (node.isLeader()) {
                submitRead(node, key, ReadLevel.MONOTONIC);
              }
            });
  }

  /** R2, R4: after {@code node} has answered for {@code key}, asks its site's other leaders. */
  void readAtOtherLeaders(Node node, Key key) {
    for (Node peer : cluster.getNodes(node.site)) {
      if (peer != node && peer.isLeader()) {
        submitRead(peer, key, ReadLevel.MONOTONIC);
        submitRead(peer, key, ReadLevel.LATEST);
      }
    }
  }

  /** R7: after {@code node} has acknowledged a write of {@code key}, asks the other sites. */
  void readAtOtherSites(Node node, Key key) {
    for (Node peer : cluster.nodes) {
      if (peer.site != node.site && peer.isLeader()) {
        submitRead(peer, key, ReadLevel.LATEST);
      }
    }
  }

  private void submitRead(Node node, Key key, ReadLevel level) {
    long deadlineNanos = cluster.environment.loop.getNanos() + SECOND;
    cluster.replyChecker.submitRead(
        node, new ReadRequest(0, key, deadlineNanos, level, 0), _ -> {});
  }
}
