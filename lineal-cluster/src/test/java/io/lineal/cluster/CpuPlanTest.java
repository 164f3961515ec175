package io.lineal.cluster;

import static io.lineal.config.Units.GIB;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.config.ClusterConfig;
import io.lineal.config.Placement;
import io.lineal.config.StorageNodeConfig;
import io.lineal.server.process.Machine;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CpuPlanTest {
  private static final ClusterDirectory DIRECTORY = new ClusterDirectory(Path.of("/cluster"));
  private static final ClusterConfig CONFIG =
      new ClusterPlanner(
              ClusterOptions.forDirectory(DIRECTORY.root())
                  .withPartitionCount(4)
                  .withSetting("storage.threads", "4"),
              DIRECTORY)
          .createConfig(new Machine(32, 125 * GIB), 80 * GIB);

  @Test
  void eachPartitionKeepsACpuOfItsOwnWhicheverNodeLeadsIt() {
    CpuPlan plan = new CpuPlan(CONFIG, listCpus(0, 32), /* pinningAllowed= */ true);
    Placement placement = Placement.createInitial(CONFIG);

    for (int nodeIndex = 0; nodeIndex < 2; nodeIndex++) {
      List<Integer> cpus = new ArrayList<>();
      for (int site = 0; site < 5; site++) {
        StorageNodeConfig node = CONFIG.sites().get(site).storageNodes().get(nodeIndex);
        for (int partition = 0; partition < CONFIG.partitionCount(); partition++) {
          int shard = placement.getShard(node, partition, CONFIG.settings().storageThreads());
          cpus.add(plan.getShardCpus(node).get(shard));
        }
      }
      assertThat(cpus).containsExactlyInAnyOrderElementsOf(listCpus(0, 20));
    }
  }

  @Test
  void keepsNodesOffTheCpusOfTheGeneratorAndTheProxy() {
    CpuPlan plan = new CpuPlan(CONFIG, listCpus(0, 32), /* pinningAllowed= */ true);

    assertThat(plan.getGeneratorCpus()).isEqualTo(listCpus(20, 29));
    assertThat(plan.getProxyCpus()).containsExactly(29, 30);
    assertThat(plan.getNodeCpus()).hasSize(21).containsAll(listCpus(0, 20)).contains(31);
  }

  @Test
  void keepsBackgroundThreadsOffTheShardsOfOtherSitesAndOffTheGenerator() {
    CpuPlan plan = new CpuPlan(CONFIG, listCpus(0, 32), /* pinningAllowed= */ true);

    assertThat(plan.getBackgroundCpus(CONFIG.getNode("us-east-storage-1")))
        .containsExactly(4, 5, 6, 7, 31);
    assertThat(plan.getBackgroundCpus(CONFIG.getNode("us-east-queue-1")))
        .containsExactly(29, 30, 31);
  }

  @Test
  void pinsNothingWithoutSpareCpus() {
    CpuPlan plan = new CpuPlan(CONFIG, listCpus(0, 29), /* pinningAllowed= */ true);

    assertThat(plan.getShardCpus(CONFIG.getStorageNodes().getFirst())).isEmpty();
    assertThat(plan.getBackgroundCpus(CONFIG.getStorageNodes().getFirst())).isEmpty();
    assertThat(plan.getNodeCpus()).isEqualTo(listCpus(0, 29));
  }

  private static List<Integer> listCpus(int first, int end) {
    return IntStream.range(first, end).boxed().toList();
  }
}
