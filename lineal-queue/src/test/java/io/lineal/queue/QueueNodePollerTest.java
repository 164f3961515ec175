package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class QueueNodePollerTest {
  @AutoClose private final QueueNodePoller poller = new QueueNodePoller(null);
  @AutoClose private TestSite site;
  private QueueNodeAddress node;

  @BeforeEach
  void startNode(@TempDir Path directory) throws IOException {
    site = new TestSite(directory, 1);
    site.startAll();
    node = site.getAddresses().getFirst();
  }

  @Test
  void pollsShareOneConnection() throws IOException {
    RepairClient client = new RepairClient(node, TestSite.SITE, null);
    try (RepairConnection connection = client.sendPoll(RepairServer.STATUS_REQUEST, null)) {
      assertThat(PeerStatus.read(connection.getInput()).diskState()).isEqualTo(DiskState.CURRENT);
      for (int pollIndex = 0; pollIndex < 2; pollIndex++) {
        assertThat(client.sendPoll(RepairServer.HEALTH_REQUEST, connection)).isSameAs(connection);
        assertThat(QueueNodeHealth.read(connection.getInput()).ready()).isTrue();
      }
    }
  }

  @Test
  void connectionToAnAddressThatTheNameNoLongerHasIsReplaced() throws IOException {
    InetAddress oldAddress = InetAddress.ofLiteral("127.0.0.2");
    RepairClient client = new RepairClient(node, TestSite.SITE, null);
    try (TcpForwarder _ = new TcpForwarder(oldAddress, node.repairPort(), node.repairPort());
        RepairConnection previous = new RepairConnection(node, oldAddress, null);
        RepairConnection current = client.sendPoll(RepairServer.HEALTH_REQUEST, previous)) {
      assertThat(current.getAddress()).isEqualTo(TestSite.LOOPBACK);
    }
  }

  @Test
  void stoppedNodeDoesNotAnswerOnAnOpenConnection() {
    assertThat(poller.fetchHealth(node, TestSite.SITE)).isPresent();
    site.stopNode(0);
    assertThat(poller.fetchHealth(node, TestSite.SITE)).isEmpty();
  }

  @Test
  void firstPollAfterARestartSucceeds() throws IOException {
    assertThat(poller.fetchHealth(node, TestSite.SITE)).isPresent();
    site.stopNode(0);
    site.startAll();
    assertThat(poller.fetchHealth(node, TestSite.SITE)).isPresent();
  }

  @Test
  void everyPollChecksTheIdentity() {
    assertThat(poller.fetchHealth(node, TestSite.SITE)).isPresent();
    assertThat(poller.fetchHealth(node, new SiteIdentity("test", "b"))).isEmpty();
  }

  @Test
  void idleConnectionsDoNotBlockOtherRequests() {
    List<QueueNodePoller> pollers = new ArrayList<>();
    try {
      while (pollers.size() < 2 * RepairServer.MAX_IDLE_CONNECTION_COUNT) {
        pollers.add(new QueueNodePoller(null));
        assertThat(pollers.getLast().fetchHealth(node, TestSite.SITE)).isPresent();
      }
    } finally {
      pollers.forEach(QueueNodePoller::close);
    }
  }
}
