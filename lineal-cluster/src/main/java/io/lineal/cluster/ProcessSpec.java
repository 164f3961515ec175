package io.lineal.cluster;

import io.lineal.cluster.wan.WanProxy;
import io.lineal.config.Address;
import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.server.process.JvmOptions;
import io.lineal.server.process.Machine;
import io.lineal.server.process.ThreadPinner;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * How to start one process of a local cluster.
 *
 * @param arguments the main class and its arguments
 */
record ProcessSpec(
    String name,
    ProcessRole role,
    List<Address> addresses,
    List<Integer> cpus,
    List<String> jvmOptions,
    List<String> arguments) {

  /** Named instead of referenced, because the module of the commands depends on this one. */
  private static final String SERVER_MAIN_CLASS = "io.lineal.cli.Lineal";

  /** Returns this machine's proxy, queue nodes and storage nodes, in that order. */
  static List<ProcessSpec> listProcesses(ClusterConfig config, ClusterDirectory directory) {
    return listProcesses(config, directory, CpuPlan.forThisMachine(config));
  }

  /** A node that {@code cpuPlan} does not know gets no CPUs of its own. */
  static List<ProcessSpec> listProcesses(
      ClusterConfig config, ClusterDirectory directory, CpuPlan cpuPlan) {
    Machine machine = Machine.detect();
    String configFile = directory.getConfigFile().toString();
    List<ProcessSpec> processes = new ArrayList<>();
    config
        .wanProxy()
        .ifPresent(
            address ->
                processes.add(
                    new ProcessSpec(
                        LocalCluster.PROXY_NAME,
                        ProcessRole.PROXY,
                        List.of(address, WanProxy.getControlAddress(address)),
                        cpuPlan.cpus(),
                        JvmOptions.forProxy(machine, WanProxy.MAX_DIRECT_BYTES),
                        Stream.concat(
                                Stream.of(
                                    WanProxy.class.getName(),
                                    configFile,
                                    directory.getWanStateFile().toString()),
                                cpuPlan.getProxyCpus().stream().map(String::valueOf))
                            .toList())));
    for (NodeConfig node : config.getNodes()) {
      List<String> arguments =
          new ArrayList<>(List.of(SERVER_MAIN_CLASS, "server", "--config", configFile));
      if (node instanceof StorageNodeConfig storageNode) {
        cpuPlan.getShardCpus(storageNode).forEach(cpu -> arguments.add("--shard-cpus=" + cpu));
      }
      arguments.addAll(List.of("--node", node.name()));
      List<String> jvmOptions = new ArrayList<>(JvmOptions.forNode(config, node, machine));
      List<String> backgroundCpus =
          cpuPlan.getBackgroundCpus(node).stream().map(String::valueOf).toList();
      if (!backgroundCpus.isEmpty()) {
        jvmOptions.add(
            "-D" + ThreadPinner.BACKGROUND_CPUS_PROPERTY + "=" + String.join(",", backgroundCpus));
      }
      processes.add(
          new ProcessSpec(
              node.name(),
              ProcessRole.of(node),
              node.getAllAddresses(),
              cpuPlan.getNodeCpus(),
              jvmOptions,
              arguments));
    }
    return processes.stream().filter(spec -> spec.addresses().getFirst().isLocal()).toList();
  }
}
