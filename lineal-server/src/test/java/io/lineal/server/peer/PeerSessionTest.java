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

/** Node 0 is greeted under the ID of a node of site 1. Site 2 was removed. */
class PeerSessionTest implements PeerNetwork.Receiver {
  private static final int NODE = 1;
  private static final int REMOVED_SITE = 2;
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

  @Test
  void nodeOfARemovedSiteIsAnsweredButDoesNotPassForTheNodeThatReusesItsId() {
    sendGreetingAndMessage(1, /* inbound= */ true);
    sendGreetingAndMessage(REMOVED_SITE, /* inbound= */ true);

    assertThat(senders).containsExactly(NODE, PeerSession.UNKNOWN_NODE);
    assertThat(replies).hasSize(2);
  }

  @Test
  void nodeOfARemovedSiteIsRefusedAtTheAddressOfTheNodeThatReusesItsId() {
    assertThatThrownBy(() -> sendGreetingAndMessage(REMOVED_SITE, /* inbound= */ false))
        .hasMessage("node ID 1 is of site 1, not of site 2");
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 3})
  void nodeOfASiteThatWasNotRemovedIsRefused(int site) {
    assertThatThrownBy(() -> sendGreetingAndMessage(site, /* inbound= */ true))
        .hasMessage("node ID 1 is of site 1, not of site " + site);
  }

  private void sendGreetingAndMessage(int site, boolean inbound) {
    PeerSession session = new PeerSession(network, NODE, inbound);
    Greeting greeting = new Greeting(0, 0, site, /* targetNode= */ 0, "site" + site);
    assertThat(session.receiveFrame(greeting.toFrame(), replies::add)).isTrue();
    assertThat(session.receiveFrame(MESSAGE, replies::add)).isFalse();
  }

  @Override
  public Placement getPlacement() {
    return Placement.createInitial(config).removeSite(REMOVED_SITE);
  }

  @Override
  public long getClusterId() {
    return 0;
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
