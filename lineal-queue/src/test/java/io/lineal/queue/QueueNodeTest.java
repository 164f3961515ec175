package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class QueueNodeTest {
  @TempDir Path directory;

  @Test
  void keepsTheLogAndTheIdentityOfASingleNodeAcrossARestart() throws Exception {
    try (TestSite site = new TestSite(directory, 1)) {
      site.startAll();
      QueueClient client = site.createClient();
      assertThatThrownBy(() -> site.open(client, 0)).hasMessageContaining("not yet verified");
      UUID queueId = client.joinCluster(TestSite.IDENTITY, null);
      site.open(client, 0).commit("a", "b");

      site.stopAll();
      site.startAll();

      assertThat(client.joinCluster(TestSite.IDENTITY, queueId)).isEqualTo(queueId);
      assertThat(site.open(client, 0).readTexts()).containsExactly("a", "b");
      ClusterIdentity other = new ClusterIdentity("test", List.of("a", "b"), "a", 8);
      assertThatThrownBy(() -> client.joinCluster(other, null))
          .isInstanceOf(QueueMismatchException.class)
          .hasMessageContainingAll("partitionCount=4", "partitionCount=8");
    }
  }

  @Test
  void commitsNothingOnANodeOutsideTheEnsemble() throws Exception {
    try (TestSite site = new TestSite(directory, 4)) {
      site.startAll();
      QueueClient client = site.joinClient();
      assertThat(client.refreshMembership().ensembles().getFirst()).containsExactly(1, 2, 3);
      BlockingWriter writer = site.open(client, 0);
      writer.commit("a");
      site.awaitQuorumOfAll();

      site.stopNode(1);
      site.stopNode(2);
      writer.send(new byte[1], 1);

      // The stopped nodes are a majority, with which another writer could end the ledger at "a".
      assertThat(writer.awaitOutcome()).isFalse();
    }
  }

  @Test
  void survivesTheLossOfTwoOfFiveDisks() throws Exception {
    try (TestSite site = new TestSite(directory, 5)) {
      site.startAll();
      QueueClient client = site.joinClient();
      site.stopNode(3);
      site.stopNode(4);
      site.awaitReady(0, 1, 2);
      site.open(client, 0).commit("a", "b");
      for (int index = 0; index < 2; index++) {
        site.stopNode(index);
        TestFiles.delete(site.getDirectory(index));
      }

      site.start(0, 1, 3, 4);
      site.stopNode(2);
      site.stopNode(3);
      site.awaitReady(0, 1, 4);

      assertThat(site.open(client, 0).readTexts()).containsExactly("a", "b");
    }
  }

  @Test
  void namesAPortThatIsInUse() throws Exception {
    try (TestSite site = new TestSite(directory, 1);
        ServerSocket occupied =
            new ServerSocket(site.getAddresses().getFirst().bookiePort(), 1, TestSite.LOOPBACK)) {
      site.startNode(0);

      assertThatThrownBy(site.getNode(0)::awaitTermination)
          .hasMessageContaining(TestSite.HOST + ":" + occupied.getLocalPort());
    }
  }

  @Test
  void keepsServingAfterMalformedRequests() throws Exception {
    try (TestSite site = new TestSite(directory, 1)) {
      site.startAll();
      QueueNodeAddress node = site.getAddresses().getFirst();

      for (int port : List.of(node.bookiePort(), node.zooKeeperPort(), node.repairPort())) {
        try (Socket socket = new Socket(TestSite.LOOPBACK, port)) {
          socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
        }
      }

      site.open(site.joinClient(), 0).commit("a");
      assertThat(site.isReady(0)).isTrue();
    }
  }
}
