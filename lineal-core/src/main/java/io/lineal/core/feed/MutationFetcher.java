package io.lineal.core.feed;

import static java.util.Objects.requireNonNullElseGet;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.Member;
import io.lineal.core.log.LogReplay;
import io.lineal.core.message.Message.MutationPage;
import io.lineal.core.message.Message.MutationRequest;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.RemoteSite;
import io.lineal.core.replication.Replication;
import io.lineal.core.spi.PartitionLog;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.OutageTimer;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * W2: finds an origin's mutations: in this replica's history, or else in the origin's log, which is
 * the only log that is sure to have their payloads (B1).
 *
 * <p>A callback receives a run that may start before the requested sequence, an empty array if the
 * caller should ask again later, or null if the mutation is no longer available.
 */
final class MutationFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(MutationFetcher.class);

  private static final int HISTORY_BYTES = 256 << 10;
  private static final int MAX_CONCURRENT_LOG_READS = 32;
  private static final long REQUEST_TIMEOUT_NANOS = Duration.ofSeconds(4).toNanos();
  // Outlasts a failover or a restart at the origin, which should not make a feed skip.
  private static final long MAX_SILENCE_NANOS = Duration.ofSeconds(30).toNanos();

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final PartitionLog.Writer log;
  private final Replication replication;
  private final Map<Long, Consumer<byte @Nullable []>> callbacksByRequestId = new HashMap<>();

  /** A consumer usually continues where a read ended, which saves a search of the log. */
  private final SequencedMap<Long, LogReplay> replaysByNextSequence = new LinkedHashMap<>();

  private final SequencedMap<Long, OutageTimer> outagesByFirstSequence = new LinkedHashMap<>();

  private long nextRequestId;
  private int logReadCount;

  MutationFetcher(ReplicaView replica, PartitionLog.Writer log, Replication replication) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.log = log;
    this.replication = replication;
    this.nextRequestId = log.getEpoch() << Integer.SIZE;
  }

  void fetchMutations(int origin, long firstSequence, Consumer<byte @Nullable []> callback) {
    ByteSink mutations = new ByteSink(0);
    replica.state().getHistory().writeMutations(origin, firstSequence, HISTORY_BYTES, mutations);
    if (mutations.size() > 0) {
      callback.accept(mutations.finish());
    } else if (origin == runtime.getSite()) {
      readLog(firstSequence, callback);
    } else {
      askOrigin(replication.getSite(origin), firstSequence, callback);
    }
  }

  void handleRequest(int node, MutationRequest request) {
    fetchMutations(
        runtime.getSite(),
        request.firstSequence(),
        mutations -> runtime.send(node, new MutationPage(request.requestId(), mutations)));
  }

  void handlePage(MutationPage page) {
    Consumer<byte @Nullable []> callback = callbacksByRequestId.remove(page.requestId());
    if (callback != null) {
      callback.accept(page.mutations());
    }
  }

  private void readLog(long firstSequence, Consumer<byte @Nullable []> callback) {
    // A leader that has been replaced may lack what another site has already imported.
    if (logReadCount == MAX_CONCURRENT_LOG_READS
        || !replica.state().getProgress().cursor().covers(runtime.getSite(), firstSequence)) {
      callback.accept(Bytes.EMPTY);
      return;
    }
    logReadCount++;
    LogReplay replay =
        requireNonNullElseGet(
            replaysByNextSequence.remove(firstSequence), () -> new LogReplay(replica, log));
    replay.readRun(
        firstSequence,
        run -> {
          logReadCount--;
          outagesByFirstSequence.remove(firstSequence);
          if (run != null) {
            keepReplay(run.endSequence(), replay);
          }
          callback.accept(run == null ? null : run.mutations());
        },
        cause -> {
          LOGGER.debug("Replay for a feed failed at sequence {}", firstSequence, cause);
          logReadCount--;
          callback.accept(addReadFailure(firstSequence) ? null : Bytes.EMPTY);
        });
  }

  /** Returns true once the log has been unreadable there for as long as an origin may be silent. */
  private boolean addReadFailure(long firstSequence) {
    OutageTimer outage =
        outagesByFirstSequence.computeIfAbsent(firstSequence, _ -> new OutageTimer());
    if (outagesByFirstSequence.size() > MAX_CONCURRENT_LOG_READS) {
      outagesByFirstSequence.pollFirstEntry();
    }
    return outage.addFailure(runtime.getNanos()).toNanos() > MAX_SILENCE_NANOS;
  }

  private void keepReplay(long nextSequence, LogReplay replay) {
    replaysByNextSequence.put(nextSequence, replay);
    if (replaysByNextSequence.size() > MAX_CONCURRENT_LOG_READS) {
      replaysByNextSequence.pollFirstEntry();
    }
  }

  private void askOrigin(
      RemoteSite origin, long firstSequence, Consumer<byte @Nullable []> callback) {
    Member member = replica.state().getMembership().getMember(origin.getSite());
    if (origin.getSilenceNanos() > MAX_SILENCE_NANOS
        || !member.isActive()
        || (member.isDrained() && !origin.isReachable())) {
      callback.accept(null);
    } else if (origin.getEpoch() == 0 || !origin.isReachable()) {
      callback.accept(Bytes.EMPTY);
    } else {
      long requestId = nextRequestId++;
      callbacksByRequestId.put(requestId, callback);
      origin.send(new MutationRequest(requestId, firstSequence));
      runtime
          .scheduler()
          .schedule(
              REQUEST_TIMEOUT_NANOS, () -> handlePage(new MutationPage(requestId, Bytes.EMPTY)));
    }
  }
}
