package io.lineal.check.sandbox;

import static io.lineal.check.sandbox.Programs.runProgram;

import io.lineal.check.load.Concurrently.Step;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.Address;
import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Drops packets between single processes with nftables. All processes share the loopback interface,
 * so each runs with a group ID of its own, which marks the connections that it opens.
 */
public final class Firewall {
  private static final int FIRST_GROUP_ID = 60_000;
  private static final String MARK_CHAIN = "mark_source { type filter hook output priority 0; ";

  /** A sender notices a drop in the output hook, but not one in the input hook. */
  private static final String CUT_CHAIN = "cut { type filter hook input priority 0; ";

  private final ClusterConfig config;
  private final List<String> processNames;
  private final AtomicInteger tableCount = new AtomicInteger();

  Firewall(ClusterConfig config) throws IOException {
    this.config = config;
    processNames =
        Stream.concat(
                Stream.of(LocalCluster.PROXY_NAME),
                config.getNodes().stream().map(NodeConfig::name))
            .toList();
    var _ =
        addTable(
            MARK_CHAIN,
            processNames.stream()
                .map(this::getGroupId)
                .map(id -> "ct state new meta skgid %s ct mark set %s".formatted(id, id))
                .toList());
  }

  /** Returns the command that runs a program as the process {@code name}. */
  List<String> getCommandPrefix(String name) {
    return List.of("setpriv", "--regid", getGroupId(name), "--clear-groups");
  }

  /** Drops all packets between {@code node} and {@code others} while {@code step} runs. */
  public void cutNodes(NodeConfig node, List<? extends NodeConfig> others, Step step)
      throws IOException, InterruptedException {
    List<String> rules = new ArrayList<>();
    for (NodeConfig other : others) {
      rules.add(createDropRule(node.name(), other.getAddresses()));
      rules.add(createDropRule(other.name(), node.getAddresses()));
    }
    runWithTable(CUT_CHAIN, rules, step);
  }

  /** Drops all packets between {@code node} and the other sites while {@code step} runs. */
  public void cutFromWan(NodeConfig node, Step step) throws IOException, InterruptedException {
    runWithTable(
        CUT_CHAIN,
        List.of(
            createDropRule(node.name(), List.of(config.wanProxy().orElseThrow())),
            createDropRule(LocalCluster.PROXY_NAME, node.getAddresses())),
        step);
  }

  /** The rule matches both directions of the connections that {@code source} has opened. */
  private String createDropRule(String source, List<Address> destinations) {
    return "meta l4proto tcp ct mark %s ct original proto-dst %s drop"
        .formatted(getGroupId(source), formatPorts(destinations));
  }

  private void runWithTable(String chain, List<String> rules, Step step)
      throws IOException, InterruptedException {
    String table = addTable(chain, rules);
    try {
      step.run();
    } finally {
      runProgram("nft", "delete table ip " + table);
    }
  }

  private String addTable(String chain, List<String> rules) throws IOException {
    String table = "lineal_" + tableCount.incrementAndGet();
    runProgram(
        "nft", "table ip %s { chain %s%s; }; }".formatted(table, chain, String.join("; ", rules)));
    return table;
  }

  private String getGroupId(String name) {
    return Integer.toString(FIRST_GROUP_ID + processNames.indexOf(name));
  }

  private static String formatPorts(List<Address> addresses) {
    return addresses.stream()
        .map(address -> Integer.toString(address.port()))
        .collect(Collectors.joining(", ", "{ ", " }"));
  }
}
