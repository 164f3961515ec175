package io.lineal.admin;

import static io.lineal.admin.Proxies.createProxy;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.admin.SiteReport.State;
import io.lineal.client.Admin;
import io.lineal.client.LinealClient;
import io.lineal.protocol.admin.ReplicaCommand.ConfirmSite;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Commands at a site of one node and one partition, whose states hide each other. */
class SiteAdminTest {
  private static final String NO_LEADER = "{\"node\": \"storage\"}";

  private final List<Object> commands = new ArrayList<>();

  @Test
  void confirmsASiteThatIsClosedForARestore() throws IOException {
    createAdmin(formatStatus(State.RESTORING)).confirmSite();

    assertThat(commands).containsExactly(new ConfirmSite());
  }

  @Test
  void settledReportHasTheDrainAndTheFormerSites() throws IOException {
    SiteReport report =
        createAdmin(NO_LEADER, formatStatus(State.UNCONFIRMED), formatStatus(State.DRAINED))
            .awaitSettledReport();

    assertThat(report.hasPartitionIn(State.DRAINED)).isTrue();
    assertThat(report.formerSiteIds()).containsExactly(1);
  }

  private static String formatStatus(State state) {
    return """
        {"node": "storage", "replicas": [{"leader": true, "site_condition": {"state": "%s",
          "active_sites": [0], "inactive_sites": [1], "takeover": {"refusal": {"reason": "NONE"}}}}]}
        """
        .formatted(state);
  }

  /** The node answers with {@code statuses} in order, and repeats the last one. */
  private SiteAdmin createAdmin(String... statuses) {
    Deque<String> remaining = new ArrayDeque<>(List.of(statuses));
    Admin admin =
        createProxy(
            Admin.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getPartitionCount" -> 1;
                  case "getNodeIds" -> List.of(0);
                  case "getNodeStatusAsync" ->
                      completedFuture(remaining.size() > 1 ? remaining.pop() : remaining.element());
                  case "runCommandAsync" -> {
                    commands.add(arguments[1]);
                    yield completedFuture("");
                  }
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    LinealClient client =
        createProxy(
            LinealClient.class,
            (_, method, _) ->
                switch (method.getName()) {
                  case "getAdmin" -> admin;
                  case "getSite" -> 0;
                  case "getSiteName" -> "west";
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    return new SiteAdmin(client, Duration.ofMinutes(1), _ -> {});
  }
}
