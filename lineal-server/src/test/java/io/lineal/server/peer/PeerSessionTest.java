package io.lineal.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.config.ClusterConfig;
import io.lineal.config.Placement;
import io.lineal.net.HostResolver;
import io.lineal.protocol.wire.PeerFrame;
import io.lineal.server.TestConfigs;
import io.lineal.server.net.NodeIdentity;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 of site 0 is greeted. Node 1 is of site 1, and site 2 was removed. */
class PeerSessionTest implements PeerNetwork.Receiver {
  private static final int NODE = 1;
  private static final int REMOVED_SITE = 2;
  private static final long CLUSTER_ID = 11;
  private static final long QUEUE_ID = 21;
  private static final PeerFrame MESSAGE = new PeerFrame(0, new byte[1]);

  private final ClusterConfig config = TestConfigs.create(Path.of("unused"), 3, 1, 1);
  private final PeerNetwork network =
      new PeerNetwork(
          config,
          NodeIdentity.of(config, config.getStorageNodes().getFirst()),
          null,
          new HostResolver(_ -> List.of()),
          this);
  private final List<Integer> senders = new ArrayList<>();
  private final List<PeerFrame> replies = new ArrayList<>();
  private long ownClusterId = CLUSTER_ID;

  @Test
  void nodesOfDifferentSitesWithOneIdAreAnsweredAndKeptApart() {
    for (int site = 0; site <= REMOVED_SITE; site++) {
      sendGreetingAndMessage(PeerSession.ANY_SITE, createGreeting(CLUSTER_ID, QUEUE_ID, site));
    }

    assertThat(senders).map(network.getPeerIds()::getSite).containsExactly(0, 1, REMOVED_SITE);
    assertThat(senders)
        .map(network::findNode)
        .containsExactly(null, config.getStorageNodes().get(NODE), null);
    assertThat(replies).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, REMOVED_SITE, 3})
  void nodeOfAnotherSiteIsRefusedAtTheDialedAddress(int site) {
    assertThatThrownBy(() -> sendGreetingAndMessage(1, createGreeting(CLUSTER_ID, QUEUE_ID, site)))
        .hasMessage("the peer is of site " + site + "; expected 1");
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 16})
  void siteOutOfRangeIsRefused(int site) {
    Greeting greeting = createGreeting(CLUSTER_ID, QUEUE_ID, site);

    assertThatThrownBy(() -> sendGreetingAndMessage(PeerSession.ANY_SITE, greeting))
        .hasMessageContaining("out of range");
  }

  @Test
  void greetingForTheSameNodeIdAtAnotherSiteIsRefused() {
    Greeting greeting = new Greeting(CLUSTER_ID, QUEUE_ID, 0, 1, /* targetSite= */ 1, 0, "site1");

    assertThatThrownBy(() -> sendGreetingAndMessage(PeerSession.ANY_SITE, greeting))
        .hasMessage("the address belongs to node ID 0 of site 0; expected 0 of site 1");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, CLUSTER_ID})
  void nodeWithoutAClusterIdTakesMessagesOnlyFromASiteThatItHasDialed(long clusterId) {
    ownClusterId = 0;
    Greeting configured = createGreeting(clusterId, QUEUE_ID, 1);
    Greeting foreign = createGreeting(2 * clusterId, 2 * QUEUE_ID, 1);

    sendGreetingAndMessage(PeerSession.ANY_SITE, foreign);
    var _ = new PeerSession(network, 1, NODE).receiveFrame(configured.toFrame(), replies::add);
    sendGreetingAndMessage(PeerSession.ANY_SITE, foreign);
    assertThat(senders).isEmpty();

    sendGreetingAndMessage(PeerSession.ANY_SITE, configured);
    assertThat(senders).hasSize(1);
  }

  private static Greeting createGreeting(long clusterId, long queueId, int site) {
    return new Greeting(
        clusterId,
        queueId,
        /* processId= */ 0,
        site,
        /* targetSite= */ 0,
        /* targetNode= */ 0,
        "site" + site);
  }

  private void sendGreetingAndMessage(int expectedSite, Greeting greeting) {
    PeerSession session = new PeerSession(network, expectedSite, NODE);
    assertThat(session.receiveFrame(greeting.toFrame(), replies::add)).isEqualTo(greeting);
    assertThat(session.receiveFrame(MESSAGE, replies::add)).isNull();
  }

  @Override
  public Placement getPlacement() {
    return Placement.createInitial(config).removeSite(REMOVED_SITE);
  }

  @Override
  public long getClusterId() {
    return ownClusterId;
  }

  @Override
  public void handleMessage(int node, PeerFrame frame, Consumer<PeerFrame> returnPath) {
    senders.add(node);
    returnPath.accept(frame);
  }

  @Override
  public void handleProcessExit(int node) {
    throw new UnsupportedOperationException();
  }
}
