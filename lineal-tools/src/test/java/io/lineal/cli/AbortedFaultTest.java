package io.lineal.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.cluster.fault.Concurrently.Step;
import io.lineal.cluster.fault.Fault.Kind;
import io.lineal.cluster.fault.FaultContext;
import io.lineal.cluster.fault.FaultLog;
import io.lineal.config.NodeConfig;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A fault ends when its step throws, so that the audit and later runs find a healthy cluster. */
class AbortedFaultTest {
  private static final String FAILURE_MESSAGE = "the step failed";
  private static final Step FAILING_STEP =
      () -> {
        throw new IOException(FAILURE_MESSAGE);
      };

  private static LocalCluster cluster;
  private static FaultContext context;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.start(
            ClusterOptions.forTemporaryDirectory()
                .withSiteCount(2)
                .withStorageNodeCount(1)
                .withQueueNodeCount(1));
    context = new FaultContext(cluster, new FaultLog(_ -> {}), LocalCluster.START_TIMEOUT);
  }

  @AfterAll
  static void removeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void restoresTheLinks() throws IOException {
    List<Step> faults =
        List.of(
            () -> context.wan.cutSite(0, FAILING_STEP),
            () -> context.wan.delayLink(0, 1, Duration.ofSeconds(1), FAILING_STEP),
            () -> context.wan.limitBandwidth(0, 1000, FAILING_STEP));
    var initialLinks = cluster.getWan().getLinks();
    for (Step fault : faults) {
      assertThatThrownBy(fault::run).hasMessage(FAILURE_MESSAGE);
      assertThat(cluster.getWan().getLinks())
          .usingRecursiveFieldByFieldElementComparatorOnFields(
              "cut", "delayMicros", "bytesPerSecond")
          .isEqualTo(initialLinks);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"KILL", "FREEZE"})
  void restoresTheNodeAfterAnInterrupt(Kind kind) throws IOException {
    NodeConfig node = context.config.getStorageNodes().getFirst();
    Step interruptedStep =
        () -> {
          Thread.currentThread().interrupt();
          throw new InterruptedIOException(FAILURE_MESSAGE);
        };

    assertThatThrownBy(
            () ->
                context.nodes.failNodes(
                    kind, node.name(), node.site(), List.of(node), interruptedStep))
        .hasMessage(FAILURE_MESSAGE);

    assertThat(Thread.interrupted()).isTrue();
    context.waitUntilReady();
    assertThat(cluster.getStatus().ready()).isTrue();
  }
}
