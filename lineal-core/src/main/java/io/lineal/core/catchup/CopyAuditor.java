package io.lineal.core.catchup;

import io.lineal.core.message.Message;
import io.lineal.core.message.Message.AuditPage;
import io.lineal.core.message.Message.AuditRequest;
import io.lineal.core.partition.RecordRepairer;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.partition.UnauditedCopy;
import io.lineal.protocol.ScanPage;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * C11: after a copy, compares the copied records with those of another site, because the source may
 * have altered one. It also serves the pages of other replicas' audits.
 */
public final class CopyAuditor {
  /** Leaves the disks and links to the replay that follows a copy. */
  private static final long START_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final RecordRepairer repairer;
  private final Map<Integer, Integer> scanCountsByNode = new HashMap<>();
  private @Nullable UnauditedCopy copy;
  private @Nullable AuditPass pass;
  private boolean isSecondPass;
  private long requestId;
  private long startNanos;

  public CopyAuditor(ReplicaView replica, RecordRepairer repairer) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.repairer = repairer;
    this.requestId = runtime.settings().startId();
  }

  /** Must run only while the replica is readable, like {@link #handleMessage}. */
  public void tick() {
    UnauditedCopy finished = replica.state().getCopies().pollUnauditedCopy();
    if (finished != null) {
      copy = finished;
      pass = createPass(copy, /* excludedWitnesses= */ Set.of());
      isSecondPass = false;
      startNanos = runtime.getNanos() + START_DELAY_NANOS;
    }
    if (copy == null || pass == null || !runtime.hasReached(startNanos)) {
      return;
    }
    if (pass.isFinished()) {
      if (isSecondPass || !copy.isFromOtherSite()) {
        replica.state().getCopies().finishAudit();
        copy = null;
        pass = null;
        return;
      }
      // Any witness of the first pass may have been a source of a copy between sites.
      isSecondPass = true;
      pass = createPass(copy, pass.getUsedWitnesses());
    }
    pass.tick();
  }

  public void handleMessage(int node, Message message) {
    if (message instanceof AuditRequest request) {
      if (scanCountsByNode.getOrDefault(node, 0) < ReissueAuditor.RANGE_COUNT) {
        scanCountsByNode.merge(node, 1, Integer::sum);
        AuditPass.scanPage(
            replica, request.base(), request.from(), page -> sendPage(node, request, page));
      }
    } else if (pass != null) {
      pass.handleMessage(node, message);
    }
  }

  private void sendPage(int node, AuditRequest request, ScanPage page) {
    scanCountsByNode.merge(node, -1, Integer::sum);
    runtime.send(
        node, new AuditPage(request.requestId(), page.next(), AuditPass.listDigests(page)));
  }

  private AuditPass createPass(UnauditedCopy unaudited, Set<Integer> excludedWitnesses) {
    AuditPass.Peers peers =
        new AuditPass.Peers() {
          // A site's last replica is usually a standby, which serves few requests.
          @Override
          public List<Integer> listWitnesses() {
            return listRemoteNodes(replica).reversed().stream()
                .filter(node -> !excludedWitnesses.contains(node))
                .toList();
          }

          // Only the replicas whose records are not from the same copy as this one's vote.
          @Override
          public List<Integer> listVoters() {
            Stream<Integer> localNodes =
                runtime.getLocalNodes().stream()
                    .filter(
                        node -> !unaudited.isFromOtherSite() && node != runtime.settings().node());
            return Stream.concat(localNodes, listRemoteNodes(replica).stream()).toList();
          }

          @Override
          public long createRequestId() {
            return ++requestId;
          }
        };
    return new AuditPass(replica, repairer, unaudited.base(), runtime.getSlots(), peers);
  }

  static List<Integer> listRemoteNodes(ReplicaView replica) {
    return replica.runtime().getOtherSites(replica.state().getMembership()).toList().stream()
        .flatMap(site -> replica.runtime().transport().getReplicaNodes(site).stream())
        .toList();
  }
}
