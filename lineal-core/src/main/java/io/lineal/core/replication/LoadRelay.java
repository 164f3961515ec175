package io.lineal.core.replication;

import io.lineal.core.format.LoadBatch;
import io.lineal.core.format.LoadResult;
import io.lineal.core.format.LoadResult.Outcome;
import io.lineal.core.format.Membership;
import io.lineal.core.format.RowRanges;
import io.lineal.core.log.CommitLog;
import io.lineal.core.log.Leadership;
import io.lineal.core.log.Standbys;
import io.lineal.core.message.Message.LoadReply;
import io.lineal.core.message.Message.LoadRequest;
import io.lineal.core.partition.LoadState;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.partition.RowInstaller;
import io.lineal.core.spi.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A leader's part in a bulk load. It passes each batch to its standbys, and a loader's batch also
 * to the leaders of the other sites, and combines their answers (L2). It logs the end (L4).
 */
public final class LoadRelay {
  /** Below the timeout of the loader's call. */
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(8).toNanos();

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final RowInstaller installer;
  private final CommitLog commitLog;
  private final Leadership leadership;
  private final Standbys standbys;
  private final Replication replication;
  private final Map<Long, Relay> relaysById = new LinkedHashMap<>();
  private long nextRequestId;
  private long loaderBytes;

  private final class Relay {
    private final long deadlineNanos = runtime.getNanos() + TIMEOUT_NANOS;
    private final Map<Integer, Integer> awaitedSitesByNode;
    private final Consumer<LoadResult> onResult;
    private LoadResult result =
        new LoadResult(Outcome.STORED, runtime.getSite(), RowRanges.ALL, List.of());

    private Relay(Map<Integer, Integer> sitesByNode, Consumer<LoadResult> onResult) {
      this.awaitedSitesByNode = sitesByNode;
      this.onResult = onResult;
    }
  }

  public LoadRelay(
      ReplicaView replica,
      long epoch,
      RowInstaller installer,
      CommitLog commitLog,
      Leadership leadership,
      Standbys standbys,
      Replication replication) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.installer = installer;
    this.commitLog = commitLog;
    this.leadership = leadership;
    this.standbys = standbys;
    this.replication = replication;
    this.nextRequestId = runtime.settings().startId() + (epoch << Integer.SIZE);
  }

  /** Runs {@code onResult} once, with the answer of all replicas of all sites. */
  public void handleLoaderBatch(LoadBatch batch, Consumer<LoadResult> onResult) {
    if (loaderBytes > runtime.settings().memoryLimits().getCopyBytes()) {
      onResult.accept(LoadResult.createRefusal(Outcome.BUSY, runtime.getSite()));
      return;
    }
    int byteCount = RowInstaller.BATCH_OVERHEAD_BYTES + batch.bytes().length;
    loaderBytes += byteCount;
    relayBatch(
        batch,
        replication.getSites(),
        result -> {
          loaderBytes -= byteCount;
          onResult.accept(result);
        });
  }

  /** Like {@link #handleLoaderBatch}, with the answer of this site's replicas. */
  public void handleSiteBatch(LoadBatch batch, Consumer<LoadResult> onResult) {
    relayBatch(batch, List.of(), onResult);
  }

  private void relayBatch(LoadBatch batch, List<RemoteSite> sites, Consumer<LoadResult> onResult) {
    Outcome refusal = installer.findRefusal(batch);
    if (refusal != null) {
      onResult.accept(LoadResult.createRefusal(refusal, runtime.getSite()));
      return;
    }
    if (batch.endsLoad() && LoadState.findOrigin(getMembership()) == runtime.getSite()) {
      logEndIfSynced();
    }
    // Nothing is sent unless all can take it, because the loader then repeats it for all.
    Map<Integer, Integer> sitesByNode = new TreeMap<>();
    for (RemoteSite site : sites) {
      if (!site.isReachable() || site.getEpoch() == 0) {
        onResult.accept(LoadResult.createRefusal(Outcome.UNAVAILABLE, site.getSite()));
        return;
      }
      sitesByNode.put(site.getLeaderNode(), site.getSite());
    }
    if (standbys.getFeeds().stream().anyMatch(feed -> !feed.isLive())) {
      onResult.accept(LoadResult.createRefusal(Outcome.UNAVAILABLE, runtime.getSite()));
      return;
    }
    runtime.getLocalNodes().forEach(node -> sitesByNode.put(node, runtime.getSite()));
    int ownNode = runtime.settings().node();
    sitesByNode.remove(ownNode);
    for (Map.Entry<Integer, Integer> target : sitesByNode.entrySet()) {
      if (!runtime.transport().hasCapacity(target.getKey(), Transport.Lane.COPY)) {
        onResult.accept(LoadResult.createRefusal(Outcome.BUSY, target.getValue()));
        return;
      }
    }
    long requestId = nextRequestId++;
    sitesByNode.forEach(
        (node, site) ->
            runtime.send(node, new LoadRequest(requestId, site != runtime.getSite(), batch)));
    sitesByNode.put(ownNode, runtime.getSite());
    relaysById.put(requestId, new Relay(sitesByNode, onResult));
    installer.submitBatch(batch, result -> handleReply(ownNode, new LoadReply(requestId, result)));
  }

  public void handleReply(int node, LoadReply reply) {
    Relay relay = relaysById.get(reply.requestId());
    if (relay != null && relay.awaitedSitesByNode.remove(node) != null) {
      relay.result = relay.result.combine(reply.result());
      if (relay.awaitedSitesByNode.isEmpty()) {
        relaysById.remove(reply.requestId());
        relay.onResult.accept(relay.result);
      }
    }
  }

  /** Must run before the importer's tick, which would start a copy of the rows. */
  public void tick() {
    if (!relaysById.isEmpty()) {
      abandonRelays(/* onlyExpired= */ true);
    }
    if (replica.state().getLoad().hasProvisionalRows()
        && replication.getSites().stream()
            .anyMatch(
                site ->
                    LoadState.coversRows(site.getStatus().cursor(), getMembership())
                        && LoadState.allowsLoad(site.getMembership()))) {
      logEndIfSynced();
    }
  }

  public void close() {
    abandonRelays(/* onlyExpired= */ false);
  }

  private void abandonRelays(boolean onlyExpired) {
    for (Map.Entry<Long, Relay> entry : new ArrayList<>(relaysById.entrySet())) {
      Relay relay = entry.getValue();
      if (onlyExpired && !runtime.hasReached(relay.deadlineNanos)) {
        return;
      }
      relaysById.remove(entry.getKey());
      int site = relay.awaitedSitesByNode.values().iterator().next();
      relay.onResult.accept(
          relay.result.combine(LoadResult.createRefusal(Outcome.UNAVAILABLE, site)));
    }
  }

  private void logEndIfSynced() {
    Membership membership = getMembership();
    if (leadership.isActive()
        && installer.getSyncedRows().isAll()
        && LoadState.allowsLoad(membership)
        && membership.getMember(runtime.getSite()).isAdmitted()
        && !LoadState.coversRows(commitLog.getAppended(), membership)) {
      commitLog.addLoadEnd(LoadState.findOrigin(membership), LoadState.END_SEQUENCE);
    }
  }

  private Membership getMembership() {
    return replication.getMembership().getPending();
  }
}
