package io.lineal.ycsb;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.LinealClient;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs YCSB's own client, in a process of its own, against a real cluster. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class YcsbClientTest {
  private static final int RECORD_COUNT = 200;
  private static final int OPERATION_COUNT = 400;
  private static final Pattern RESULT = Pattern.compile("\\[(\\S+)], Return=(\\w+), (\\d+)");

  @AutoClose
  private final LocalCluster cluster =
      LocalCluster.start(
          ClusterOptions.forTemporaryDirectory()
              .withSiteCount(1)
              .withStorageNodeCount(1)
              .withQueueNodeCount(1));

  private final String seed =
      cluster.getConfig().getStorageNodes().getFirst().getNativeAddress().toString();

  YcsbClientTest() throws IOException {}

  @BeforeAll
  void loadRecords() throws Exception {
    assertThat(runClient("-load", "a")).isEqualTo(Map.of("INSERT OK", RECORD_COUNT));
  }

  @ParameterizedTest
  @CsvSource({"a, UPDATE OK", "b, UPDATE OK", "c, READ OK", "d, INSERT OK", "f, UPDATE OK"})
  void workloadSucceedsAndEveryReadIsVerified(String workload, String expectedResult)
      throws Exception {
    Map<String, Integer> counts = runClient("-t", workload);
    assertThat(counts).containsKeys("READ OK", expectedResult);
    assertThat(counts.keySet()).allMatch(result -> result.endsWith(" OK"));
    assertThat(counts.get("VERIFY OK")).isEqualTo(counts.get("READ OK"));
  }

  @Test
  void integrityCheckDetectsAWrongValue() throws Exception {
    try (LinealClient client = LinealClient.connect(seed)) {
      client.replace("corrupt:user0", Map.of("field0", "wrong"));
    }
    assertThat(
            runClient(
                "-t",
                "c",
                "table=corrupt",
                "recordcount=1",
                "insertorder=ordered",
                "requestdistribution=uniform"))
        .containsEntry("VERIFY UNEXPECTED_STATE", OPERATION_COUNT);
  }

  /** Returns the number of operations by type and status, such as "READ OK". */
  private Map<String, Integer> runClient(String phase, String workload, String... overrides)
      throws IOException, InterruptedException {
    List<String> properties =
        new ArrayList<>(
            List.of(
                "db=" + LinealBinding.class.getName(),
                "lineal.seeds=" + seed,
                "lineal.timeout=10000",
                "threadcount=16",
                "recordcount=" + RECORD_COUNT,
                "operationcount=" + OPERATION_COUNT));
    properties.addAll(List.of(overrides));
    Path outputFile = cluster.getDirectory().resolve("ycsb.out");
    ProcessBuilder builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "site.ycsb.Client",
                phase,
                "-P",
                "workloads/" + workload + ".properties")
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile());
    properties.forEach(property -> builder.command().addAll(List.of("-p", property)));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process process = builder.start();
    boolean exited = process.waitFor(3, MINUTES);
    process.destroyForcibly();
    String output = Files.readString(outputFile);
    assertThat(exited).as(output).isTrue();
    assertThat(output).containsPattern(RESULT);
    return RESULT
        .matcher(output)
        .results()
        .collect(
            toMap(
                result -> result.group(1) + " " + result.group(2),
                result -> Integer.valueOf(result.group(3))));
  }
}
