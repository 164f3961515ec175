package io.lineal.check.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.lineal.admin.Polling;
import io.lineal.check.sandbox.Sandbox.Feature;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.JavaCommand;
import io.lineal.cluster.LocalCluster;
import io.lineal.cluster.fault.Concurrently;
import io.lineal.cluster.fault.Concurrently.Step;
import io.lineal.config.NodeConfig;
import io.lineal.queue.net.ThreadScheduling;
import io.lineal.server.process.JvmOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class SandboxTest {
  private static final Set<Feature> FEATURES = Set.of(Feature.DISKS, Feature.SUSPENSIONS);
  private static final String HUNG_LINE = "the disk hangs";

  /** The end of the sandbox's input is all that it notices of its parent's death. */
  @Test
  void injectsFaultsAndIsRemovedWhileAWriteHangs() throws IOException {
    assumeThat(Sandbox.findMissingFacilities(FEATURES)).isEmpty();
    List<String> lines = new ArrayList<>();
    Consumer<String> output =
        line -> {
          lines.add(line);
          if (line.equals(HUNG_LINE)) {
            throw new CancellationException();
          }
        };
    Path directory;
    try (SandboxProcess process = SandboxProcess.create()) {
      directory = process.getDirectory();
      assertThatThrownBy(() -> process.runClass(SandboxTest.class, output))
          .as("the output %s", lines)
          .isInstanceOf(CancellationException.class);
    }
    assertThat(directory).doesNotExist();
    assertThat(IoCgroup.forSandbox(directory).orElseThrow().directory()).doesNotExist();
  }

  /** Runs in the sandbox. */
  @SuppressWarnings("SystemOut")
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Path.of(arguments[0]);
    ClusterOptions options = ClusterOptions.forTemporaryDirectory().withSiteCount(1);
    Sandbox sandbox = Sandbox.enter(directory, options, FEATURES);
    Path clusterDirectory = directory.resolve("cluster");
    NodeConfig node =
        LocalCluster.planConfig(options.withDirectory(clusterDirectory), clusterDirectory)
            .getNodes()
            .getFirst();
    Disks disks = sandbox.getDisks();

    disks.limitDisk(
        node, 20, () -> assertThat(startWrites(node, 40).waitFor(Duration.ofSeconds(1))).isFalse());
    Step writeUntilFailure =
        () ->
            assertThat(
                    Polling.waitUntil(
                        Duration.ofSeconds(30),
                        () -> startWrites(node, 1).onExit().join().exitValue() != 0))
                .isTrue();
    Concurrently.runSteps(
        List.of(() -> disks.fillDisk(node, Duration.ofSeconds(3)), writeUntilFailure));
    assertThat(startWrites(node, 1).waitFor()).isZero();
    checkSuspension(sandbox);
    disks.hangDisk(
        node,
        () -> {
          Process writer = startWrites(node, 1);
          assertThat(writer.waitFor(Duration.ofSeconds(1))).isFalse();
          System.out.println(HUNG_LINE);
          writer.waitFor();
        });
  }

  private static void checkSuspension(Sandbox sandbox) throws IOException, InterruptedException {
    Duration duration = Duration.ofSeconds(1);
    Process process = startClockReader(sandbox);
    try (BufferedReader reader = process.inputReader(UTF_8)) {
      long startNanos = Long.parseLong(reader.readLine());
      sandbox.getSuspender().suspendProcess("reader", process.pid(), () -> Thread.sleep(duration));
      process.getOutputStream().close();
      assertThat(Long.parseLong(reader.readLine()))
          .isBetween(startNanos, System.nanoTime() - duration.toNanos());
    }
  }

  private static Process startClockReader(Sandbox sandbox) throws IOException {
    return JavaCommand.createBuilder(
            sandbox.createCommandPrefix("reader"),
            ThreadScheduling.getProcessCpus(),
            JvmOptions.forWatchdog(),
            List.of(ClockReader.class.getName()))
        .start();
  }

  private static Process startWrites(NodeConfig node, int writeCount) throws IOException {
    Path file = node.dataDirectory().resolve(UUID.randomUUID().toString());
    return new ProcessBuilder(
            "dd", "if=/dev/zero", "of=" + file, "oflag=direct", "bs=64k", "count=" + writeCount)
        .start();
  }

  /** Prints its monotonic clock at its start and at the end of its input. */
  static final class ClockReader {
    private ClockReader() {}

    @SuppressWarnings("SystemOut")
    public static void main(String[] arguments) throws IOException {
      System.out.println(System.nanoTime());
      System.in.transferTo(OutputStream.nullOutputStream());
      System.out.println(System.nanoTime());
    }
  }
}
