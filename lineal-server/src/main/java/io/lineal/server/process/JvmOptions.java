package io.lineal.server.process;

import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.config.Units;
import io.lineal.security.SecurityDirectory;
import java.util.List;
import java.util.stream.Stream;

/** The JVM options of every long-running process, in a local cluster and in production. */
public final class JvmOptions {
  /** Set for every node: otherwise glibc keeps up to eight arenas per core. */
  public static final String MALLOC_ARENA_COUNT = "4";

  private static final long MIN_STORAGE_HEAP_BYTES = 384 * Units.MIB;
  private static final long MIN_STORAGE_DIRECT_BYTES = Units.GIB;
  private static final long MAX_STORAGE_HEAP_BYTES = 2 * Units.GIB;

  private static final List<String> COMMON =
      List.of(
          "-XX:+ExitOnOutOfMemoryError",
          // Writes to the memory-mapped counters file can stall a safepoint behind disk I/O.
          "-XX:-UsePerfData",
          "-Xlog:disable",
          "-Xlog:all=error:stderr",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-Dio.netty.leakDetection.level=disabled");

  /** Only for processes that listen. A command accepts every address that a client does. */
  private static final List<String> IPV4_ONLY = List.of("-Djava.net.preferIPv4Stack=true");

  private static final List<String> MINIMAL_RUNTIME =
      List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:CICompilerCount=1", "-Xms32m");

  /**
   * Only C2 uses the CPU's AES instructions, which are 50 times as fast (journal/encryption.md).
   */
  private static final List<String> MINIMAL_RUNTIME_WITH_C2 =
      List.of("-XX:+UseSerialGC", "-XX:CICompilerCount=2", "-Xms32m");

  private static final List<String> OPTIMIZING_COMPILER =
      List.of("-XX:CICompilerCount=2", "-XX:+UseTransparentHugePages");

  /**
   * Otherwise the first use of a rare branch, as in a hot-set shift or a failover, discards
   * compiled code and stalls the thread for up to 100 ms. It costs 4% of CPU
   * (journal/tail-latency.md).
   */
  private static final List<String> NO_SPECULATION =
      List.of("-XX:PerMethodTrapLimit=0", "-XX:PerBytecodeTrapLimit=0");

  private JvmOptions() {}

  /** Sizes {@code node} for {@code machine}, which it shares with the nodes of the same host. */
  public static List<String> forNode(ClusterConfig config, NodeConfig node, Machine machine) {
    int storageNodeCount = countOnHost(config.getStorageNodes(), node.host());
    boolean minimal =
        machine.isSmall() && countOnHost(config.getNodes(), node.host()) > machine.coreCount();
    boolean encrypts = node instanceof StorageNodeConfig && SecurityDirectory.hasMasterKeys(config);
    List<String> smallRuntime = encrypts ? MINIMAL_RUNTIME_WITH_C2 : MINIMAL_RUNTIME;
    List<String> runtime = minimal ? smallRuntime : OPTIMIZING_COMPILER;
    List<String> logging = List.of("-Dlineal.log.level=INFO");
    if (!(node instanceof StorageNodeConfig)) {
      return concatenate(COMMON, IPV4_ONLY, logging, runtime, getQueueMemoryOptions(minimal));
    }
    // The history is on the heap, and a concurrent collector needs headroom beside it.
    long heapBytes =
        Math.max(
            computeStorageHeapBytes(machine, storageNodeCount),
            4 * config.settings().historyBytes());
    List<String> memory =
        List.of(
            "-Xmx" + heapBytes / Units.MIB + "m",
            "-XX:MaxDirectMemorySize=" + Math.max(2 * heapBytes, MIN_STORAGE_DIRECT_BYTES));
    return concatenate(
        COMMON,
        IPV4_ONLY,
        logging,
        runtime,
        memory,
        minimal
            ? List.of()
            : concatenate(
                NO_SPECULATION, getZgcOptions(1), getWorkingHeapOptions(heapBytes * 3 / 4)));
  }

  /**
   * Returns the options of a command that streams records. Its small young generation is reused,
   * whereas ZGC would grow the heap and pay for the first touch of each page
   * (journal/import-speed.md).
   */
  public static List<String> forTransfer() {
    return concatenate(
        COMMON, OPTIMIZING_COMPILER, List.of("-XX:+UseSerialGC", "-Xms512m", "-Xmn384m", "-Xmx1g"));
  }

  /** Returns the options of a command that runs for long, such as a comparison of replicas. */
  public static List<String> forTool(Machine machine) {
    return getToolOptions(machine, machine.isSmall());
  }

  /**
   * Returns the options of a load generator or a fault check, whose pauses would count as latency
   * or as failed requests (journal/rolling-restart.md). Only one that shares a small machine with
   * its cluster leaves the cores to the nodes (journal/scale-out.md).
   */
  public static List<String> forGenerator(Machine machine, boolean isClusterLocal) {
    boolean minimal = isClusterLocal && machine.isSmall();
    return concatenate(
        getToolOptions(machine, minimal),
        NO_SPECULATION,
        minimal ? List.of() : getWorkingHeapOptions(computeToolHeapBytes(machine) / 3));
  }

  private static List<String> getToolOptions(Machine machine, boolean minimal) {
    List<String> heap = List.of("-Xmx" + computeToolHeapBytes(machine) / Units.MIB + "m");
    return concatenate(COMMON, heap, minimal ? MINIMAL_RUNTIME : getZgcOptions(2));
  }

  private static long computeToolHeapBytes(Machine machine) {
    return Math.clamp(machine.memoryBytes() / 8, Units.GIB, 12 * Units.GIB);
  }

  /** Keeps ZGC in memory that is mapped already: in a virtual machine a first touch is slow. */
  private static List<String> getWorkingHeapOptions(long bytes) {
    String size = bytes / Units.MIB + "m";
    return List.of("-Xms" + size, "-XX:SoftMaxHeapSize=" + size, "-XX:+AlwaysPreTouch");
  }

  public static List<String> forProxy(Machine machine, long bufferBytes) {
    return concatenate(
        COMMON,
        IPV4_ONLY,
        machine.isSmall() ? MINIMAL_RUNTIME : concatenate(OPTIMIZING_COMPILER, getZgcOptions(2)),
        List.of(
            "-Dlineal.log.level=INFO",
            "-Xmx256m",
            "-XX:MaxDirectMemorySize=" + (bufferBytes + 64 * Units.MIB)));
  }

  public static List<String> forWatchdog() {
    return concatenate(COMMON, MINIMAL_RUNTIME, List.of("-Xmx64m"));
  }

  public static long computeStorageHeapBytes(Machine machine, int storageNodeCount) {
    return Math.clamp(
        machine.memoryBytes() / (6L * storageNodeCount),
        MIN_STORAGE_HEAP_BYTES,
        MAX_STORAGE_HEAP_BYTES);
  }

  /** A queue node keeps little on the heap, so a small young generation pauses only briefly. */
  private static List<String> getQueueMemoryOptions(boolean minimal) {
    return minimal
        ? List.of("-Xmx128m", "-XX:MaxDirectMemorySize=256m")
        : List.of("-XX:+UseSerialGC", "-Xmx256m", "-Xmn16m", "-XX:MaxDirectMemorySize=512m");
  }

  /** A proactive full collection takes a CPU for 350 ms, three times a minute, to free little. */
  private static List<String> getZgcOptions(int threadCount) {
    return List.of(
        "-XX:+UseZGC",
        "-XX:-ZProactive",
        "-XX:ConcGCThreads=" + threadCount,
        "-XX:ParallelGCThreads=2");
  }

  private static int countOnHost(List<? extends NodeConfig> nodes, String host) {
    return (int) nodes.stream().filter(node -> node.host().equals(host)).count();
  }

  @SafeVarargs
  @SuppressWarnings("varargs") // The array is only read.
  private static List<String> concatenate(List<String>... lists) {
    return Stream.of(lists).flatMap(List::stream).toList();
  }
}
