package io.lineal.frontend.redis;

import static io.lineal.frontend.redis.Reply.array;
import static io.lineal.frontend.redis.Reply.bulk;
import static io.lineal.frontend.redis.Reply.integer;
import static java.util.stream.Collectors.joining;

import io.lineal.frontend.NodeContext;
import io.lineal.frontend.redis.SlotMap.Range;
import io.lineal.protocol.Slots;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The {@code CLUSTER} command. Every endpoint is listed as a master without replicas: a storage
 * node leads some partitions and follows others, and Redis clients allow one role for each node.
 */
record ClusterCommands(NodeContext node, SlotMap slots, ScanCoverage coverage) {
  void addTo(CommandTable table) {
    table.addLocal("CLUSTER", -2, this::runSubcommand);
  }

  private Reply runSubcommand(Invocation call) {
    List<Range> ranges = slots.getRanges();
    coverage.recordTopology(ranges);
    return switch (call.getKeyword(1)) {
      case "SLOTS" -> array(ranges.stream().map(this::describeRange).toList());
      case "SHARDS" ->
          array(listPeers(ranges).stream().map(peer -> describeShard(peer, ranges)).toList());
      case "NODES" ->
          bulk(
              listPeers(ranges).stream()
                  .map(peer -> describeNode(peer, ranges))
                  .collect(joining()));
      case "INFO" -> bulk(describeCluster(ranges));
      case "MYID" -> bulk(getNodeId(slots.getSelf()));
      case "KEYSLOT" -> integer(Slots.computeSlot(call.getBytes(2)));
      default -> throw call.createUnknownSubcommand();
    };
  }

  /**
   * Omits unreachable nodes instead of flagging them: Lettuce holds the commands that it has queued
   * for a node until that node leaves the list (journal/redis-frontend.md). An owner in {@code
   * ranges} stays, so that a failure since they were computed leaves no slot uncovered.
   */
  private List<Endpoint> listPeers(List<Range> ranges) {
    return node.view().getPlacement().getSite(node.self().site()).nodes().stream()
        .flatMap(Endpoint::listEndpoints)
        .filter(
            peer ->
                node.view().isReachable(peer.node().id())
                    || selectRanges(ranges, peer).findAny().isPresent())
        .toList();
  }

  /** Returns 40 hexadecimal digits, the form of a Redis node ID. */
  private String getNodeId(Endpoint peer) {
    return String.format(Locale.ROOT, "%08x%032x", peer.getId(), node.config().name().hashCode());
  }

  private static Stream<Range> selectRanges(List<Range> ranges, Endpoint peer) {
    return ranges.stream().filter(range -> range.owner().getId() == peer.getId());
  }

  private Reply describeRange(Range range) {
    Endpoint owner = range.owner();
    return array(
        integer(range.first()),
        integer(range.last()),
        array(bulk(owner.getHost()), integer(owner.getPort()), bulk(getNodeId(owner))));
  }

  private Reply describeShard(Endpoint peer, List<Range> ranges) {
    List<Reply> bounds =
        selectRanges(ranges, peer)
            .flatMap(range -> Stream.of(integer(range.first()), integer(range.last())))
            .toList();
    Reply description =
        Reply.map(
            List.of(
                Map.entry("id", bulk(getNodeId(peer))),
                Map.entry("port", integer(peer.getPort())),
                Map.entry("ip", bulk(peer.getHost())),
                Map.entry("endpoint", bulk(peer.getHost())),
                Map.entry("role", bulk("master")),
                Map.entry("replication-offset", integer(0)),
                Map.entry("health", bulk("online"))));
    return Reply.map(
        List.of(Map.entry("slots", array(bounds)), Map.entry("nodes", array(description))));
  }

  private String describeNode(Endpoint peer, List<Range> ranges) {
    return String.format(
        Locale.ROOT,
        "%s %s:%d@%d %smaster - 0 0 %d connected%s\n",
        getNodeId(peer),
        peer.getHost(),
        peer.getPort(),
        peer.node().nativePort(),
        peer.getId() == slots.getSelf().getId() ? "myself," : "",
        peer.getId() + 1,
        selectRanges(ranges, peer)
            .map(range -> " " + range.first() + "-" + range.last())
            .collect(joining()));
  }

  /** The state is always ok, because the slot map has no holes and errors are per command. */
  private String describeCluster(List<Range> ranges) {
    return String.join(
        "\r\n",
        "cluster_state:ok",
        "cluster_slots_assigned:" + Slots.COUNT,
        "cluster_slots_ok:" + Slots.COUNT,
        "cluster_slots_pfail:0",
        "cluster_slots_fail:0",
        "cluster_known_nodes:" + listPeers(ranges).size(),
        "cluster_size:" + ranges.stream().map(Range::owner).distinct().count(),
        "");
  }
}
