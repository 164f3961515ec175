package io.lineal.admin;

import static io.lineal.admin.Proxies.createProxy;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.Admin;
import io.lineal.client.LinealClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The choice of a node at a site of one partition and two nodes, of which the first is down. */
class NodeAdminTest {
  private static final int DOWN_NODE = 4;
  private static final int RUNNING_NODE = 7;
  private static final int NO_LEADER = -1;

  private final List<Integer> askedNodes = new ArrayList<>();

  @Test
  void asksAllNodesInTurnAtASiteThatHasNotJoined() throws IOException {
    assertThat(createAdmin(/* clusterId= */ 0, NO_LEADER).listNodes().site()).isEqualTo("west");

    assertThat(askedNodes).containsExactly(DOWN_NODE, RUNNING_NODE);
  }

  @Test
  void asksOnlyTheLeaderAtASiteThatHasJoined() throws IOException {
    assertThat(createAdmin(/* clusterId= */ 1, RUNNING_NODE).listNodes().site()).isEqualTo("west");

    assertThat(askedNodes).containsExactly(RUNNING_NODE);
  }

  private NodeAdmin createAdmin(long clusterId, int leader) {
    Admin admin =
        createProxy(
            Admin.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getPartitionCount" -> 1;
                  case "getNodeIds" -> List.of(DOWN_NODE, RUNNING_NODE);
                  case "getLeader" -> leader;
                  case "runCommandAsync" -> answerCommand((Integer) arguments[0]);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    LinealClient client =
        createProxy(
            LinealClient.class,
            (_, method, _) ->
                switch (method.getName()) {
                  case "getAdmin" -> admin;
                  case "getClusterId" -> clusterId;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    return new NodeAdmin(client, _ -> {});
  }

  private CompletableFuture<String> answerCommand(int node) {
    askedNodes.add(node);
    return switch (node) {
      case RUNNING_NODE -> completedFuture("{\"site\": \"west\"}");
      case DOWN_NODE -> failedFuture(new IOException("the connection was refused"));
      default -> throw new IllegalArgumentException("the site has no node " + node);
    };
  }
}
