package io.lineal.core.catchup;

import io.lineal.core.format.SiteSet;
import io.lineal.core.message.Message.RepairReply;
import io.lineal.core.message.Message.RepairRequest;
import io.lineal.core.partition.RecordRepairer;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordDigest;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * C11: gives one copied record the content that a majority of {@code voters} has for its version.
 */
public final class RecordVote {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordVote.class);

  private static final long ATTEMPT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MAX_ATTEMPT_COUNT = 5;

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final RecordRepairer repairer;
  private final Key key;
  private final List<Integer> voters;
  private final Map<Integer, RecordDigest> digestsByNode = new HashMap<>();
  private long attemptNanos;
  private int attemptCount;
  private boolean finished;

  RecordVote(ReplicaView replica, RecordRepairer repairer, Key key, List<Integer> voters) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.repairer = repairer;
    this.key = key;
    this.voters = voters;
    this.attemptNanos = runtime.getNanos();
  }

  boolean isFinished() {
    return finished;
  }

  void tick() {
    if (!runtime.hasReached(attemptNanos)) {
      return;
    }
    attemptNanos = runtime.getNanos() + ATTEMPT_NANOS;
    if (attemptCount++ < MAX_ATTEMPT_COUNT) {
      voters.forEach(node -> runtime.send(node, new RepairRequest(key)));
      return;
    }
    finished = true;
    LOGGER.error(
        "Partition {} has copied a record in slot {} that another replica has with another content,"
            + " and no majority decides; run 'lineal verify'",
        runtime.settings().partition(),
        key.getSlot());
  }

  void handleReply(int node, RepairReply reply) {
    if (finished || !reply.key().equals(key) || !voters.contains(node)) {
      return;
    }
    RecordDigest digest = RecordDigest.of(reply.record());
    digestsByNode.put(node, digest);
    List<Integer> agreeingNodes =
        voters.stream()
            .filter(voter -> digest.matches(digestsByNode.getOrDefault(voter, RecordDigest.ABSENT)))
            .toList();
    if (isDecisive(runtime, agreeingNodes, voters.size())) {
      replica.store().load(key, () -> adoptRecord(reply.record(), digest));
    }
  }

  /**
   * Returns true if {@code nodes} are more than half of {@code voterCount}, and span several sites.
   * The replicas of one site may have copied from each other, so they alone decide nothing.
   */
  public static boolean isDecisive(
      ReplicaRuntime runtime, Collection<Integer> nodes, int voterCount) {
    return 2 * nodes.size() > voterCount
        && SiteSet.select(
                    site ->
                        runtime.transport().getReplicaNodes(site).stream()
                            .anyMatch(nodes::contains))
                .size()
            > 1;
  }

  private void adoptRecord(byte[] record, RecordDigest digest) {
    long handle = replica.store().find(key);
    if (finished || handle < 0) {
      return;
    }
    RecordDigest own = RecordDigest.of(replica.records().copyRecord(handle));
    finished = own.isSameMutation(digest);
    if (finished && !own.matches(digest)) {
      repairer.replaceCopiedRecord(key, record);
    }
  }
}
