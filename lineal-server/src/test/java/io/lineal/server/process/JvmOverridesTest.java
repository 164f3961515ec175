package io.lineal.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import io.lineal.config.Units;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class JvmOverridesTest {
  private static final Machine MACHINE = new Machine(32, 64 * Units.GIB);

  /** Real JVMs judge the options, with the user's first, where they would otherwise lose. */
  @ParameterizedTest
  @CsvSource({
    "-Xmx1g, MaxHeapSize, 1073741824",
    "-XX:MaxHeapSize=128M, MaxHeapSize, 134217728",
    "-XX:MaxRAMPercentage=1.5625, MaxHeapSize, 1073741824",
    "-Xms3g, InitialHeapSize, 3221225472",
    "-XX:+UseG1GC, UseG1GC, true",
    "-XX:MaxDirectMemorySize=64m, MaxDirectMemorySize, 67108864"
  })
  void optionTakesEffectInEveryKindOfProcess(String option, String flag, String expectedValue)
      throws IOException, InterruptedException {
    ClusterConfig config = ClusterConfig.read(Path.of("../deploy/lineal.toml"));
    NodeConfig storageNode = config.getNode("west-storage-1");
    NodeConfig queueNode = config.getNode("west-queue-1");
    for (List<String> derived :
        List.of(
            JvmOptions.forNode(config, storageNode, MACHINE),
            JvmOptions.forNode(config, queueNode, MACHINE),
            JvmOptions.forTransfer(),
            JvmOptions.forGenerator(MACHINE, /* isClusterLocal= */ true))) {
      List<String> command = new ArrayList<>();
      command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
      command.add(option);
      command.addAll(new JvmOverrides(option, MACHINE.memoryBytes()).adjustOptions(derived));
      command.addAll(List.of("-XX:-AlwaysPreTouch", "-XX:+PrintFlagsFinal", "-version"));
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);

      assertThat(process.waitFor()).as("%s: %s", command, output).isZero();
      assertThat(output).containsPattern(" " + flag + " += " + expectedValue + " ");
    }
  }

  /** Short commands get no derived options, so they accept IPv6 addresses. */
  @Test
  void noCommandIsRestrictedToIpv4() {
    assertThat(
            List.of(
                JvmOptions.forTransfer(),
                JvmOptions.forTool(MACHINE),
                JvmOptions.forGenerator(MACHINE, /* isClusterLocal= */ false)))
        .noneMatch(options -> options.contains("-Djava.net.preferIPv4Stack=true"));
  }

  @Test
  void derivedOptionsAreUnchangedWithoutAnOverride() {
    List<String> derived = JvmOptions.forGenerator(MACHINE, /* isClusterLocal= */ false);
    assertThat(new JvmOverrides(" ", MACHINE.memoryBytes()).adjustOptions(derived))
        .isEqualTo(derived);
  }
}
