package io.lineal.core.replication;

import io.lineal.core.message.Message.SiteStatus;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.spi.PartitionLog;
import io.lineal.protocol.Limits;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Serves one site's subscriptions: to this site's mutations, and to any that it wants relayed. */
final class OutboundStreams {
  private static final OutboundStream[] NO_STREAMS = {};

  private final ReplicaView replica;
  private final PartitionLog.Writer log;
  private final Runnable onReadFailure;
  private final RemoteSite subscriber;
  private final Map<Integer, OutboundStream> streamsByOrigin = new TreeMap<>();
  private final Map<Integer, ReplayBuffer> replaysByOrigin = new TreeMap<>();

  /** The values of {@link #streamsByOrigin}, which every applied entry visits. */
  private OutboundStream[] streams = NO_STREAMS;

  OutboundStreams(
      ReplicaView replica, PartitionLog.Writer log, Runnable onReadFailure, RemoteSite subscriber) {
    this.replica = replica;
    this.log = log;
    this.onReadFailure = onReadFailure;
    this.subscriber = subscriber;
  }

  /**
   * Returns true if this site's mutations would reach the subscriber late. A new site reports
   * {@code catchingUp} until it serves, which keeps records from moving to it (A3).
   */
  boolean isLagging() {
    OutboundStream stream = streamsByOrigin.get(replica.runtime().getSite());
    return stream == null || stream.isLagging() || subscriber.getStatus().catchingUp();
  }

  /** Follows the subscriptions and acknowledgements in the subscriber's last status. */
  void updateStreams() {
    SiteStatus status = subscriber.getStatus();
    for (int origin = 0; origin < Limits.MAX_SITE_COUNT; origin++) {
      OutboundStream stream = streamsByOrigin.get(origin);
      if (stream != null && stream.isCurrent()) {
        stream.acknowledge(status.received().get(origin), status.appended().get(origin));
        continue;
      }
      if (stream == null && status.subscriptionIds().get(origin) == 0) {
        continue;
      }
      if (stream != null) {
        stream.close();
        streamsByOrigin.remove(origin);
      }
      if (status.subscriptionIds().get(origin) != 0) {
        ReplayBuffer replay = replaysByOrigin.computeIfAbsent(origin, this::createReplay);
        streamsByOrigin.put(origin, new OutboundStream(replica, replay, subscriber, origin));
      } else {
        Objects.requireNonNull(replaysByOrigin.remove(origin)).close();
      }
      streams = streamsByOrigin.values().toArray(NO_STREAMS);
    }
    sendMutations();
  }

  private ReplayBuffer createReplay(int origin) {
    long maxBytes = OutboundStream.getCreditBytes(replica);
    return new ReplayBuffer(replica, log, origin, maxBytes, this::sendMutations, onReadFailure);
  }

  void sendMutations() {
    for (OutboundStream stream : streams) {
      stream.sendMutations();
    }
  }

  void close() {
    streamsByOrigin.values().forEach(OutboundStream::close);
    streamsByOrigin.clear();
    streams = NO_STREAMS;
    replaysByOrigin.values().forEach(ReplayBuffer::close);
    replaysByOrigin.clear();
  }
}
