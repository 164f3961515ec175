package io.lineal.check.sandbox;

import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/**
 * The inside of a {@link SandboxProcess}: the environment of one cluster whose disks and network
 * can fail. The nodes run unchanged, and nothing outside the sandbox is affected.
 */
public final class Sandbox {
  private final ClusterOptions options;
  private final Disks disks;
  private final Firewall firewall;

  private Sandbox(ClusterOptions options, Disks disks, Firewall firewall) {
    this.options = options;
    this.disks = disks;
    this.firewall = firewall;
  }

  /** Prepares the disks and the network of a cluster with {@code clusterOptions}. */
  public static Sandbox enter(Path directory, ClusterOptions clusterOptions) throws IOException {
    IoCgroup cgroup = SandboxProcess.getCgroup(directory);
    cgroup.createAndJoin();
    Thread.ofPlatform().daemon().name("parent-monitor").start(Sandbox::haltAtEndOfInput);
    Programs.runProgram("ip", "link", "set", "lo", "up");
    // Netty would warn that no interface has a hardware address.
    System.setProperty("io.netty.machineId", "02:00:00:00:00:01");

    Path clusterDirectory = directory.resolve("cluster");
    ClusterOptions options = clusterOptions.withDirectory(clusterDirectory);
    ClusterConfig config = LocalCluster.planConfig(options, clusterDirectory);
    Disks disks = new Disks(directory.resolve("disks"), cgroup);
    for (NodeConfig node : config.getNodes()) {
      disks.mountDisk(node);
    }
    return new Sandbox(options, disks, new Firewall(config));
  }

  /** The cluster ends with this process. */
  public LocalCluster startCluster() throws IOException {
    return LocalCluster.start(options, firewall::getCommandPrefix);
  }

  public Disks getDisks() {
    return disks;
  }

  public Firewall getFirewall() {
    return firewall;
  }

  /** This is the first process of its PID namespace, so the kernel then kills all others. */
  private static void haltAtEndOfInput() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
