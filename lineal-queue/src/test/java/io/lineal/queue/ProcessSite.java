package io.lineal.queue;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/** A site whose queue nodes are processes, which can be killed and frozen. */
final class ProcessSite extends TestSite {
  /** The flags of docs/queue.md, with half the direct memory, so that a growing buffer fails. */
  private static final List<String> JVM_FLAGS =
      List.of(
          "-Xmx128m",
          "-Xmn16m",
          "-XX:+UseSerialGC",
          "-XX:MaxDirectMemorySize=128m",
          "-Djava.net.preferIPv4Stack=true",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow");

  private final Map<Integer, Process> processes = new HashMap<>();

  ProcessSite(Path directory, int nodeCount) {
    super(directory, nodeCount);
  }

  /** Runs a node until its parent exits. Arguments: directory, index, five ports for each node. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    List<QueueNodeAddress> nodes = new ArrayList<>();
    for (String node : List.of(arguments).subList(2, arguments.length)) {
      int[] ports = Pattern.compile(",").splitAsStream(node).mapToInt(Integer::parseInt).toArray();
      nodes.add(new QueueNodeAddress(HOST, ports[0], ports[1], ports[2], ports[3], ports[4]));
    }
    QueueNodeSettings settings =
        new QueueNodeSettings(SITE, nodes, Integer.parseInt(arguments[1]), Path.of(arguments[0]));
    var _ = ProcessHandle.current().parent().orElseThrow().onExit().thenRun(() -> System.exit(0));
    QueueNode.start(settings).awaitTermination();
  }

  @Override
  void startNode(int index) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JVM_FLAGS);
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(getClass().getName(), getDirectory(index).toString(), "" + index));
    for (QueueNodeAddress node : getAddresses()) {
      command.add(
          String.format(
              Locale.ROOT,
              "%d,%d,%d,%d,%d",
              node.bookiePort(),
              node.zooKeeperPort(),
              node.quorumPort(),
              node.electionPort(),
              node.repairPort()));
    }
    Path log = Files.createDirectories(getDirectory(index)).resolve("output.log");
    processes.put(
        index,
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start());
  }

  /** Sends SIGKILL. */
  @Override
  void stopNode(int index) {
    Process process = processes.remove(index);
    if (process != null) {
      process.destroyForcibly().onExit().join();
    }
  }

  ProcessHandle getProcess(int index) {
    return Objects.requireNonNull(processes.get(index)).toHandle();
  }

  /** A signal is asynchronous: on a busy machine, threads run on after {@code kill} returns. */
  void freezeNode(int index) throws IOException {
    sendSignal("STOP", index);
    Path threads = Path.of("/proc", Long.toString(getProcess(index).pid()), "task");
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(5))
        .ignoreExceptionsInstanceOf(IOException.class) // A thread may exit meanwhile.
        .until(() -> areThreadsStopped(threads));
  }

  private static boolean areThreadsStopped(Path threadsDirectory) throws IOException {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(threadsDirectory)) {
      for (Path thread : threads) {
        if (!Files.readString(thread.resolve("status")).contains("State:\tT")) {
          return false;
        }
      }
    }
    return true;
  }

  void resumeNode(int index) throws IOException {
    sendSignal("CONT", index);
  }

  void restoreNode(int index) throws IOException {
    if (processes.containsKey(index)) {
      resumeNode(index);
    } else {
      startNode(index);
    }
  }

  private void sendSignal(String signal, int index) throws IOException {
    String command = "kill -" + signal + " " + getProcess(index).pid();
    if (new ProcessBuilder("sh", "-c", command).start().onExit().join().exitValue() != 0) {
      throw new IOException(command + " failed");
    }
  }

  int findZooKeeperLeader() throws IOException {
    for (int index : processes.keySet()) {
      try (Socket socket = new Socket(LOOPBACK, getAddresses().get(index).zooKeeperPort())) {
        socket.getOutputStream().write("srvr".getBytes(StandardCharsets.US_ASCII));
        byte[] response = socket.getInputStream().readAllBytes();
        if (new String(response, StandardCharsets.US_ASCII).contains("Mode: leader")) {
          return index;
        }
      }
    }
    throw new AssertionError("ZooKeeper has no leader");
  }
}
