package io.lineal.check.sandbox;

import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.cluster.ProcessEnvironment;
import io.lineal.config.ClusterConfig;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The environment of one cluster in a {@link SandboxProcess}, whose disks, network and clocks can
 * fail. The nodes run unchanged, and nothing outside the sandbox is affected.
 */
public final class Sandbox implements ProcessEnvironment {
  /** What a sandbox has only for the scenarios that need it. */
  public enum Feature {
    DISKS,
    FIREWALL,
    HOST_NAMES,
    SUSPENSIONS
  }

  private final ClusterOptions options;
  private final @Nullable Disks disks;
  private final @Nullable Firewall firewall;
  private final @Nullable HostNames hostNames;
  private final @Nullable Suspender suspender;

  private Sandbox(Path directory, ClusterOptions clusterOptions, Set<Feature> features)
      throws IOException {
    Path clusterDirectory = directory.resolve("cluster");
    options = clusterOptions.withDirectory(clusterDirectory);
    ClusterConfig config = LocalCluster.planConfig(options, clusterDirectory);
    disks = features.contains(Feature.DISKS) ? new Disks(directory, config.getNodes()) : null;
    firewall = features.contains(Feature.FIREWALL) ? new Firewall(config) : null;
    hostNames =
        features.contains(Feature.HOST_NAMES)
            ? new HostNames(directory.resolve("hosts"), config)
            : null;
    suspender =
        features.contains(Feature.SUSPENSIONS) ? new Suspender(directory.resolve("clocks")) : null;
  }

  /** Returns what {@code features} need and this machine or user lacks. */
  public static List<String> findMissingFacilities(Set<Feature> features) throws IOException {
    List<String> missing = new ArrayList<>();
    Stream.concat(
            Stream.of("unshare", "ip"), features.stream().sorted().flatMap(Sandbox::listPrograms))
        .distinct()
        .filter(name -> !Programs.isInstalled(name))
        .forEach(name -> missing.add("the program '%s' in PATH".formatted(name)));
    try {
      Programs.runProgram(
          Stream.concat(SandboxProcess.UNSHARE_COMMAND.stream(), Stream.of("true")).toArray());
    } catch (IOException e) {
      missing.add("root, to create namespaces (%s)".formatted(e.getMessage()));
    }
    if (features.contains(Feature.DISKS)) {
      if (!Files.isWritable(Path.of("/dev/loop-control"))) {
        missing.add("write access to /dev/loop-control");
      }
      if (IoCgroup.findRoot().isEmpty()) {
        missing.add("write access to a cgroup hierarchy with the I/O controller");
      }
    }
    return missing;
  }

  /** Prepares the environment of a cluster with {@code clusterOptions}. */
  public static Sandbox enter(Path directory, ClusterOptions clusterOptions, Set<Feature> features)
      throws IOException {
    Thread.ofPlatform().daemon().name("parent-monitor").start(Sandbox::haltAtEndOfInput);
    Programs.runProgram("ip", "link", "set", "lo", "up");
    // Netty would warn that no interface has a hardware address.
    System.setProperty("io.netty.machineId", "02:00:00:00:00:01");
    return new Sandbox(directory, clusterOptions, features);
  }

  /** The cluster ends with this process. */
  public LocalCluster startCluster() throws IOException {
    return LocalCluster.start(options, this);
  }

  @Override
  public ClusterConfig adaptConfig(ClusterConfig planned) {
    return hostNames == null ? planned : HostNames.addNames(planned);
  }

  @Override
  public List<String> createCommandPrefix(String name) throws IOException {
    List<String> prefix = new ArrayList<>();
    if (firewall != null) {
      prefix.addAll(firewall.createCommandPrefix(name));
    }
    if (suspender != null) {
      prefix.addAll(suspender.createCommandPrefix(name));
    }
    return prefix;
  }

  public Disks getDisks() {
    return Objects.requireNonNull(disks);
  }

  public Firewall getFirewall() {
    return Objects.requireNonNull(firewall);
  }

  public HostNames getHostNames() {
    return Objects.requireNonNull(hostNames);
  }

  public Suspender getSuspender() {
    return Objects.requireNonNull(suspender);
  }

  private static Stream<String> listPrograms(Feature feature) {
    return switch (feature) {
      case DISKS -> Stream.of("mkfs.ext4", "mount", "mountpoint", "fallocate");
      case FIREWALL -> Stream.of("nft", "setpriv");
      case HOST_NAMES -> Stream.of("mount");
      case SUSPENSIONS -> Stream.of("cc");
    };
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
