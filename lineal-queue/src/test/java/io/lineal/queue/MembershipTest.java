package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lineal.queue.journal.LedgerIds;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queue nodes join and leave while the four logs of the site are written. */
final class MembershipTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int PARTITION_COUNT = TestSite.IDENTITY.partitionCount();

  @TempDir Path directory;

  private final Map<Integer, BlockingWriter> writers = new HashMap<>();
  private final List<String> committed = new ArrayList<>();

  @Test
  void keepsEveryEntryWhenAMajorityOfTheFirstNodesIsReplaced() throws Exception {
    try (TestSite site = new TestSite(directory, 3)) {
      site.startAll();
      QueueClient client = site.joinClient();
      QueueClient staleClient = site.joinClient();
      QueueClient pausedClient = site.joinClient();
      commitToAllLogs(site, client);
      assertThatThrownBy(
              () -> client.updateMembership(current -> current.drainNode(getQueueNodeId(site, 0))))
          .hasMessageContaining("add a node first");

      site.stopNode(0);
      for (int index = 3; index < 5; index++) {
        QueueNodeAddress address = site.addAddress();
        client.updateMembership(current -> current.addNode(address));
        site.startNode(index);
      }
      for (int index = 0; index < 2; index++) {
        String queueNodeId = getQueueNodeId(site, index);
        client.updateMembership(current -> current.drainNode(queueNodeId));
      }
      writeUntilStable(site, client);
      for (int index = 0; index < 2; index++) {
        String queueNodeId = getQueueNodeId(site, index);
        client.updateMembership(current -> current.removeNode(queueNodeId));
        site.stopNode(index);
      }

      // Q1: this client still has the first ensemble, of which one node is left.
      assertThat(site.openWithRetry(staleClient, 0).readTexts()).isEqualTo(committed);
      site.stopNode(2);
      site.awaitReady(3, 4);
      assertLogsAreComplete(site, client);

      // None of the nodes that this client knows is left.
      QueueMembership current = client.refreshMembership();
      pausedClient.offerNodes(QueueNodeList.of(current));
      await()
          .atMost(TaskQueue.TIMEOUT)
          .ignoreException(IOException.class)
          .until(() -> pausedClient.refreshMembership().version() >= current.version());
      assertThat(site.openWithRetry(pausedClient, 0).readTexts()).isEqualTo(committed);
    }
  }

  /** The added nodes never start. */
  @Test
  void refusesAnAdditionThatLeavesThreeOfFiveNodesOnOneOfThreeHosts() throws Exception {
    try (TestSite site = new TestSite(directory, 3)) {
      site.startAll();
      QueueClient client = site.joinClient();
      QueueNodeAddress fourth = changeHost(site.addAddress(), "127.0.0.2");
      QueueNodeAddress fifth = changeHost(site.addAddress(), "127.0.0.3");
      client.updateMembership(current -> current.addNode(fourth));

      assertThatThrownBy(() -> client.updateMembership(current -> current.addNode(fifth)))
          .hasMessageContaining("would have 3 of the site's 5 queue nodes");

      assertThat(client.refreshMembership().members()).hasSize(4);
    }
  }

  private static QueueNodeAddress changeHost(QueueNodeAddress node, String host) {
    return new QueueNodeAddress(
        host,
        node.bookiePort(),
        node.zooKeeperPort(),
        node.quorumPort(),
        node.electionPort(),
        node.repairPort());
  }

  @Test
  void spreadsLogsOverFourNodesAndRestoresAWipedObserver() throws Exception {
    try (TestSite site = new TestSite(directory, 4)) {
      site.startAll();
      QueueClient client = site.joinClient();
      QueueMembership membership = client.refreshMembership();
      assertThat(membership.members()).map(membership::countLogs).containsOnly(3);
      assertThat(membership.members())
          .map(QueueMember::voter)
          .containsExactly(true, true, true, false);
      commitToAllLogs(site, client);

      site.stopNode(3);
      TestFiles.delete(site.getDirectory(3));
      site.start(3);

      assertThat(
              site.fetchStatus(3)
                  .inventory()
                  .selectEntries(partition -> partition < PARTITION_COUNT)
                  .entries())
          .map(range -> LedgerIds.getPartition(range.ledgerId()))
          .containsOnly(1, 2, 3);
      site.stopNode(0);
      site.awaitReady(1, 2, 3);
      assertLogsAreComplete(site, client);
    }
  }

  @Test
  void siteThatHasGrownToFiveNodesSurvivesTheLossOfTwoNodes() throws Exception {
    try (TestSite site = new TestSite(directory, 3)) {
      site.startAll();
      QueueClient client = site.joinClient();
      commitToAllLogs(site, client);
      for (int index = 3; index < 5; index++) {
        QueueNodeAddress address = site.addAddress();
        client.updateMembership(current -> current.addNode(address));
        site.startNode(index);
      }
      // A node that is not ready at the end of its addition delays the growth.
      await()
          .pollInSameThread()
          .atMost(TIMEOUT)
          .ignoreExceptionsInstanceOf(IOException.class)
          .until(
              () -> {
                writeUntilStable(site, client);
                return client.listNodes().size() == countVoters(site);
              });
      site.awaitRepair();

      site.stopNode(0);
      site.stopNode(1);

      assertLogsAreComplete(site, client);
    }
  }

  private static int countVoters(TestSite site) throws IOException {
    return site.fetchStatus(2).membership().listVoters().size();
  }

  private void writeUntilStable(TestSite site, QueueClient client) {
    await()
        .pollInSameThread()
        .atMost(TIMEOUT)
        .ignoreException(IOException.class)
        .until(
            () -> {
              commitToAllLogs(site, client);
              return client.refreshMembership().stable();
            });
  }

  /** Starts a new epoch when the log asks for one, as a leader does. */
  private void commitToAllLogs(TestSite site, QueueClient client) {
    committed.add("entry " + committed.size());
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      BlockingWriter writer = writers.get(partition);
      if (writer == null || writer.getWriter().needsNewEpoch()) {
        writer = site.openWithRetry(client, partition);
        writers.put(partition, writer);
      }
      writer.commit(committed.getLast());
    }
  }

  private void assertLogsAreComplete(TestSite site, QueueClient client) {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      assertThat(site.openWithRetry(client, partition).readTexts()).isEqualTo(committed);
    }
  }

  private static String getQueueNodeId(TestSite site, int index) {
    return site.getAddresses().get(index).getQueueNodeId();
  }
}
