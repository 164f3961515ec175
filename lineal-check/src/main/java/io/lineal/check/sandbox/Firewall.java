package io.lineal.check.sandbox;

import static io.lineal.check.sandbox.Programs.runProgram;

import io.lineal.cluster.LocalCluster;
import io.lineal.cluster.fault.Concurrently.Step;
import io.lineal.config.Address;
import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/**
 * Drops and redirects the packets of single processes with nftables. All processes share the
 * loopback interface, so each runs with a group ID of its own, which marks the connections that it
 * opens. A fault that has a {@code step} lasts while that runs.
 */
public final class Firewall {
  private static final int FIRST_GROUP_ID = 60_000;
  private static final String MARK_HOOK = "type filter hook output priority 0";
  private static final String REDIRECT_HOOK = "type nat hook output priority -100";

  /** A sender notices a drop in the output hook, but not one in the input hook. */
  private static final String DROP_HOOK = "type filter hook input priority 0";

  private final ClusterConfig config;
  private final Map<String, Integer> groupIds = new ConcurrentHashMap<>();
  private final AtomicInteger nextGroupId = new AtomicInteger(FIRST_GROUP_ID);
  private final AtomicInteger tableCount = new AtomicInteger();

  Firewall(ClusterConfig config) {
    this.config = config;
  }

  /** Returns the command that runs a program as the process {@code name}. */
  List<String> createCommandPrefix(String name) throws IOException {
    if (!groupIds.containsKey(name)) {
      int id = nextGroupId.getAndIncrement();
      addTable(MARK_HOOK, List.of("ct state new meta skgid %s ct mark set %s".formatted(id, id)));
      groupIds.put(name, id);
    }
    return List.of("setpriv", "--regid", Integer.toString(getGroupId(name)), "--clear-groups");
  }

  /** Drops all packets between {@code node} and {@code others}. */
  public void cutNodes(NodeConfig node, List<? extends NodeConfig> others, Step step)
      throws IOException, InterruptedException {
    List<String> rules = new ArrayList<>();
    for (NodeConfig other : others) {
      rules.add(createDropRule(node.name(), other.getAddresses()));
      rules.add(createDropRule(other.name(), node.getAddresses()));
    }
    runWithTable(DROP_HOOK, rules, step);
  }

  /** Drops all packets between {@code node} and the other sites. */
  public void cutFromWan(NodeConfig node, Step step) throws IOException, InterruptedException {
    runWithTable(
        DROP_HOOK,
        List.of(
            createDropRule(node.name(), List.of(config.wanProxy().orElseThrow())),
            createDropRule(LocalCluster.PROXY_NAME, node.getAddresses())),
        step);
  }

  /** Drops the packets to the client process {@code name} until the result is closed. */
  public Closeable dropReplies(String name) throws IOException {
    return addTable(DROP_HOOK, List.of(matchSource(name) + " ct direction reply drop"));
  }

  /** Answers each packet of that process's connections with a reset, in either direction. */
  public Closeable resetConnections(String name) throws IOException {
    return addTable(
        DROP_HOOK, List.of(matchSource(name) + " tcp flags & rst == 0 reject with tcp reset"));
  }

  /** Makes {@code successor} answer new connections to the addresses of {@code node}. */
  public void redirectNode(NodeConfig node, NodeConfig successor, Step step)
      throws IOException, InterruptedException {
    List<String> rules = new ArrayList<>();
    for (int index = 0; index < node.getAddresses().size(); index++) {
      rules.add(
          "tcp dport %s redirect to :%s"
              .formatted(
                  node.getAddresses().get(index).port(),
                  successor.getAddresses().get(index).port()));
    }
    runWithTable(REDIRECT_HOOK, rules, step);
  }

  /**
   * Permanently drops the packets of {@code address}, and of the connections that {@code node} has
   * opened so far, so its peers do not detect its exit. Its next process is not affected.
   */
  public void removeHost(NodeConfig node, String address) throws IOException {
    // The kernel would forget the mark soon after the dying process has closed a connection.
    for (String state : List.of("close", "close_wait", "fin_wait", "last_ack")) {
      Files.writeString(
          Path.of("/proc/sys/net/netfilter/nf_conntrack_tcp_timeout_" + state), "3600");
    }
    addTable(
        DROP_HOOK,
        List.of(
            matchSource(node.name()) + " drop",
            "ip daddr %s drop".formatted(address),
            "ip saddr %s drop".formatted(address)));
    groupIds.remove(node.name());
  }

  private String createDropRule(String source, List<Address> destinations) {
    return destinations.stream()
        .map(address -> Integer.toString(address.port()))
        .collect(
            Collectors.joining(", ", matchSource(source) + " ct original proto-dst { ", " } drop"));
  }

  /** Matches both directions of the connections that the process {@code name} has opened. */
  private String matchSource(String name) {
    return "meta l4proto tcp ct mark " + getGroupId(name);
  }

  private int getGroupId(String name) {
    return Objects.requireNonNull(groupIds.get(name), name);
  }

  private void runWithTable(String hook, List<String> rules, Step step)
      throws IOException, InterruptedException {
    try (Closeable _ = addTable(hook, rules)) {
      step.run();
    }
  }

  private Closeable addTable(String hook, List<String> rules) throws IOException {
    String table = "lineal_" + tableCount.incrementAndGet();
    runProgram(
        "nft",
        "table ip %s { chain rules { %s; %s; }; }"
            .formatted(table, hook, String.join("; ", rules)));
    return () -> runProgram("nft", "delete table ip " + table);
  }
}
