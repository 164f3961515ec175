package io.lineal.server.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.config.Assignment;
import io.lineal.config.Units;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RebalancerTest {
  @Test
  void growsFromThreeNodesToSixAndBack() {
    ModelSite site = new ModelSite(12, ModelSite.listHosts(3));
    List.of("d", "e", "f").forEach(site::addNode);
    site.runUntilStable();
    assertThat(site.countReplicas()).containsOnly(4);
    assertThat(site.countLeaders()).containsOnly(2);
    assertThat(site.moveCount).isBetween(12, 14);

    List.of(3, 4, 5).forEach(site::drainNode);
    assertThatThrownBy(() -> site.placement.removeNode("node3"))
        .hasMessageContaining("not drained");
    site.runUntilStable();
    assertThat(site.countReplicas()).containsExactly(8, 8, 8, 0, 0, 0);
    assertThat(site.countLeaders()).containsExactly(4, 4, 4, 0, 0, 0);
    assertThat(site.placement.removeNode("node3").nodes()).hasSize(5);
  }

  @Test
  void spreadsTheStandbysOfEachLeaderAfterGrowingAndShrinking() {
    ModelSite site = new ModelSite(20, ModelSite.listHosts(5));
    assertThat(site.placement.partitions()).map(Assignment::listNodes).doesNotHaveDuplicates();

    List.of("f", "g", "h", "i", "j").forEach(site::addNode);
    site.runUntilStable();
    assertThat(site.placement.partitions()).map(Assignment::listNodes).doesNotHaveDuplicates();

    IntStream.range(5, 10).forEach(site::drainNode);
    site.runUntilStable();
    assertThat(site.placement.partitions()).map(Assignment::listNodes).doesNotHaveDuplicates();
  }

  @Test
  void leavesANewSiteAloneDespiteOneHotKey() {
    for (int[] shape : new int[][] {{2, 4}, {3, 6}, {5, 16}, {40, 256}}) {
      ModelSite site = new ModelSite(shape[1], ModelSite.listHosts(shape[0]));
      site.loads.put(0, new PartitionLoad(0, Units.GIB, 35_000));
      site.runUntilStable();
      assertThat(site.placement.version()).as("version with %d nodes", shape[0]).isEqualTo(1);
    }
  }

  /** The peak of the busiest site for an hour: its hottest keys move every minute. */
  @Test
  void leavesASiteAloneWhileHotKeysMoveAndSizesFluctuate() {
    for (int[] shape : new int[][] {{2, 4}, {3, 6}, {3, 24}, {10, 40}}) {
      ModelSite site = new ModelSite(shape[1], ModelSite.listHosts(shape[0]));
      runPeakHour(site, shape[1]);
      assertThat(site.placement.version()).as("version with %d nodes", shape[0]).isEqualTo(1);
    }
  }

  @Test
  void unloadsTheLeaderOfABusyPartitionWithoutACopy() {
    ModelSite site = new ModelSite(8, ModelSite.listHosts(2));
    site.loads.put(0, new PartitionLoad(0, Units.GIB, 200_000));
    site.runUntilStable();

    assertThat(site.placement.listPreferredPartitions(0)).containsExactly(0, 2, 6);
    assertThat(site.moveCount).isZero();
  }

  @Test
  void keepsOneLeaderOnEachThread() {
    ModelSite site = new ModelSite(4, ModelSite.listHosts(2));
    site.loads.put(0, new PartitionLoad(0, Units.GIB, 200_000));
    site.runUntilStable();

    assertThat(site.countLeaders()).containsExactly(2, 2);
  }

  @Test
  void unloadsTheNodesOfALargePartition() {
    ModelSite site = new ModelSite(16, ModelSite.listHosts(4));
    site.loads.put(0, new PartitionLoad(0, 6 * Units.GIB, 20_000));
    site.runUntilStable();

    for (int node : site.placement.partitions().getFirst().listNodes()) {
      assertThat(site.placement.listPartitions(node)).hasSizeLessThan(8);
    }
  }

  @Test
  void separatesReplicasOnceThereIsASecondHost() {
    ModelSite site = new ModelSite(6, List.of("a", "a", "a"));
    site.addNode("b");
    site.runUntilStable();

    assertThat(site.placement.listPartitions(3)).hasSize(6);
  }

  @Test
  void neverRebuildsOnTheHostOfTheOtherReplica() {
    ModelSite site = new ModelSite(6, List.of("a", "a", "b"));
    site.runUntilStable();
    site.failedNodes.add(2);
    site.runUntilStable();

    assertThat(site.placement.listPartitions(2)).hasSize(6);
  }

  @Test
  void survivesTheFailureOfAnyNodeInAnyRound() {
    for (int node = 0; node < 5; node++) {
      for (int roundCount = 0; roundCount < 10; roundCount++) {
        ModelSite site = new ModelSite(8, ModelSite.listHosts(4));
        site.addNode("e");
        site.drainNode(0);
        IntStream.range(0, roundCount).forEach(_ -> site.runRound());
        site.failedNodes.add(node);
        site.runUntilStable();

        assertThat(site.placement.listPartitions(node)).isEmpty();
        assertThat(site.placement.listPartitions(0)).isEmpty();
        assertThat(site.placement.partitions())
            .allMatch(assignment -> assignment.replicas().size() == 2);
      }
    }
  }

  @Test
  void refusesADrainThatLeavesTooFewNodes() {
    ModelSite site = new ModelSite(2, ModelSite.listHosts(2));

    assertThatThrownBy(() -> site.drainNode(0)).hasMessageContaining("fewer than replicas = 2");
  }

  private static void runPeakHour(ModelSite site, int partitionCount) {
    int samplesPerMinute = 30;
    double siteRate = 650_000;
    Random random = new Random(1);
    LoadMeter meter = new LoadMeter();
    for (int minute = 0; minute < 60; minute++) {
      double[] rates = new double[partitionCount];
      Arrays.fill(rates, 0.75 * siteRate / partitionCount);
      for (int rank = 1; rank <= 100; rank++) {
        rates[random.nextInt(partitionCount)] += 0.05 * siteRate / rank;
      }
      for (int sample = 0; sample < samplesPerMinute; sample++) {
        for (int partition = 0; partition < partitionCount; partition++) {
          boolean isRewriting = minute > 0 && random.nextInt(10) == 0;
          meter.addSample(
              new PartitionLoad(partition, (isRewriting ? 2 : 1) * Units.GIB, rates[partition]));
        }
        site.loads.putAll(meter.getAverages());
        site.runRound();
      }
    }
  }
}
