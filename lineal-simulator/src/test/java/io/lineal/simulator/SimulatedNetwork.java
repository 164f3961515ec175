package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MICROSECOND;
import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;

import io.lineal.core.message.Message;
import io.lineal.core.message.MessageCodec;
import io.lineal.core.spi.Transport;
import io.lineal.protocol.Limits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Delays, drops and reorders messages between nodes, and never duplicates one. */
final class SimulatedNetwork {
  private record Connection(int source, int target, Transport.Lane lane) {}

  private final Environment environment;
  private final FaultRates rates;
  private final List<Node> nodes;
  private final List<Cut> cuts = new ArrayList<>();
  private final long[][] siteLatencies;
  private final int[] siteResetCounts;
  private final Map<Integer, SharedLink> linksByTargetSite = new HashMap<>();
  private final Map<Integer, SharedLink> streamLinksByTargetSite = new HashMap<>();
  private final Map<Connection, Long> lastArrivalNanos = new HashMap<>();
  private long forwardIntervalNanos;
  private BiFunction<Node, byte[], byte[]> alteration = (_, message) -> message;

  /** {@code nodes} is indexed by node ID, and may be filled after this call. */
  SimulatedNetwork(Environment environment, Configuration configuration, List<Node> nodes) {
    this.environment = environment;
    this.rates = configuration.rates();
    this.nodes = nodes;
    int siteCount = configuration.getSiteCount();

    this.siteResetCounts = new int[Limits.MAX_SITE_COUNT];
    this.siteLatencies = new long[Limits.MAX_SITE_COUNT][Limits.MAX_SITE_COUNT];
    for (int source = 0; source < siteCount; source++) {
      for (int target = 0; target < siteCount; target++) {
        drawLatency(source, target);
      }
    }
  }

  void connectSite(int site) {
    for (int other = 0; other <= site; other++) {
      drawLatency(site, other);
      drawLatency(other, site);
    }
  }

  private void drawLatency(int source, int target) {
    siteLatencies[source][target] =
        source == target
            ? 50 * MICROSECOND
            : environment.drawDuration(5 * MILLISECOND, 75 * MILLISECOND);
  }

  void send(Node source, Node target, Transport.Lane lane, byte[] message) {
    Violation.require(
        message.length <= Transport.MAX_MESSAGE_BYTES,
        "transport contract",
        "a message has %d bytes",
        message.length);
    if (environment.drawFault(rates.messageLoss())) {
      return;
    }
    SharedLink link = source.site == target.site ? null : findLink(target.site, lane);
    long queueNanos = link == null ? 0 : link.enqueueMessage(message.length);
    long nanos = environment.loop.getNanos();
    long arrivalNanos =
        nanos
            + queueNanos
            + siteLatencies[source.site][target.site]
            + environment.random.nextLong(MILLISECOND);
    Connection connection = new Connection(source.id, target.id, lane);
    boolean isDelayed = environment.drawFault(rates.messageDelay());
    if (isDelayed) {
      arrivalNanos += environment.drawDuration(MILLISECOND, 2 * SECOND);
    }
    if (forwardIntervalNanos > 0 && MessageCodec.decode(message) instanceof Message.Forward) {
      long previousNanos = lastArrivalNanos.getOrDefault(connection, 0L);
      arrivalNanos = Math.max(arrivalNanos, previousNanos + forwardIntervalNanos);
    }
    // Most delayed messages are overtaken. The others stall their connection.
    if (!isDelayed || environment.drawBoolean(0.2)) {
      arrivalNanos = lastArrivalNanos.merge(connection, arrivalNanos, Math::max);
    }
    int resetCount = siteResetCounts[source.site];
    environment.loop.schedule(
        arrivalNanos - nanos, () -> deliverMessage(source, target, resetCount, message));
  }

  private @Nullable SharedLink findLink(int targetSite, Transport.Lane lane) {
    SharedLink link = linksByTargetSite.get(targetSite);
    return lane == Transport.Lane.STREAM
        ? streamLinksByTargetSite.getOrDefault(targetSite, link)
        : link;
  }

  /** O1: a connection that delays messages also reports a full send queue. */
  boolean hasCapacity() {
    return !environment.drawFault(rates.messageDelay());
  }

  /** Sends all traffic from other sites to {@code site} through one queue. */
  SharedLink limitBandwidth(int site, long bytesPerSecond) {
    SharedLink link = new SharedLink(environment.loop, bytesPerSecond);
    linksByTargetSite.put(site, link);
    return link;
  }

  /** Like {@link #limitBandwidth}, for the mutations only. Statuses do not wait behind them. */
  void limitStreamBandwidth(int site, long bytesPerSecond) {
    streamLinksByTargetSite.put(site, new SharedLink(environment.loop, bytesPerSecond));
  }

  /**
   * Models a master that reads at most {@code requestsPerSecond} forwarded requests from each
   * connection. The connection's other messages wait behind them.
   */
  void limitForwardRate(int requestsPerSecond) {
    forwardIntervalNanos = SECOND / requestsPerSecond;
  }

  /** Replaces each message on its arrival. {@code function} gets the target and the message. */
  void alterMessages(BiFunction<Node, byte[], byte[]> function) {
    alteration = function;
  }

  void addLatency(int sourceSite, int targetSite, long nanos) {
    siteLatencies[sourceSite][targetSite] += nanos;
  }

  /** Cuts the links whose (source, target) matches, and returns the action that heals them. */
  Runnable cutLinks(BiPredicate<Node, Node> links, boolean buffersMessages) {
    Cut cut = new Cut(links, buffersMessages);
    cuts.add(cut);
    return () -> {
      cuts.remove(cut);
      cut.bufferedDeliveries.forEach(delivery -> environment.loop.schedule(0, delivery));
      cut.bufferedDeliveries.clear();
    };
  }

  /** Holds one connection's messages back for {@code nanos}, as a backlog ahead of them would. */
  void stallLane(Node source, Node target, Transport.Lane lane, long nanos) {
    lastArrivalNanos.merge(
        new Connection(source.id, target.id, lane), environment.loop.getNanos() + nanos, Math::max);
  }

  /** Holds back the mutations that one site sends to another, but not its replies. */
  void stallStreams(int sourceSite, int targetSite, long nanos) {
    for (Node source : nodes) {
      nodes.stream()
          .filter(target -> source.site == sourceSite && target.site == targetSite)
          .forEach(target -> stallLane(source, target, Transport.Lane.STREAM, nanos));
    }
  }

  Runnable isolateSite(int site) {
    return cutLinks((source, target) -> (source.site == site) != (target.site == site), false);
  }

  /** Drops what is in flight inside {@code site}. What it sent to other sites may still arrive. */
  void closeLocalConnections(int site) {
    siteResetCounts[site]++;
  }

  boolean isCut(Node source, Node target) {
    return cuts.stream().anyMatch(cut -> cut.links.test(source, target));
  }

  boolean hasNode(int id) {
    return id < nodes.size();
  }

  Node getNode(int id) {
    return nodes.get(id);
  }

  private void deliverMessage(Node source, Node target, int resetCount, byte[] message) {
    if (source.site == target.site && resetCount != siteResetCounts[source.site]) {
      return;
    }
    for (Cut cut : cuts) {
      if (cut.links.test(source, target)) {
        if (cut.buffersMessages) {
          cut.bufferedDeliveries.add(() -> deliverMessage(source, target, resetCount, message));
        }
        return;
      }
    }
    target.receiveMessage(source, alteration.apply(target, message));
  }

  /** A cut either drops messages or, like a TCP connection that survives it, delivers them late. */
  private static final class Cut {
    final BiPredicate<Node, Node> links;
    final boolean buffersMessages;
    final List<Runnable> bufferedDeliveries = new ArrayList<>();

    Cut(BiPredicate<Node, Node> links, boolean buffersMessages) {
      this.links = links;
      this.buffersMessages = buffersMessages;
    }
  }
}
