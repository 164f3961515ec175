package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Counters;
import io.lineal.protocol.Operation;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** C9: two of a lone site's three replicas share an altered record, as after a copy. */
class LoneSiteDisputeScenarioTest extends ScriptedScenario {
  private final Node leader;
  private final List<Node> standbys;

  LoneSiteDisputeScenarioTest() {
    super(
        new Configuration(
            List.of(3),
            /* importsByValue= */ true,
            /* suspicionTimeout= */ Duration.ofMillis(250),
            /* historyBytes= */ 4000,
            /* memoryBytes= */ 1L << 30,
            /* retentionBytes= */ 1 << 20,
            /* maxLogBytes= */ 1L << 30,
            FaultRates.NONE));
    liveness.checkConvergence();
    environment.loop.runFor(5 * SECOND);
    awaitVersion(update(0, KEY, "password"));
    liveness.checkConvergence();
    leader = cluster.selectLeader(0);
    standbys = cluster.nodes.stream().filter(node -> !node.isLeader()).toList();
  }

  @Test
  void standbysDoNotReplaceTheRecordOfTheLeader() {
    standbys.forEach(LoneSiteDisputeScenarioTest::alterRecord);

    assertThat(submitIncrement()).isEqualTo(Status.UNREACHABLE);

    assertThat(readRecord(leader)).contains("value");
  }

  @Test
  void leaderAndOneStandbyDoNotReplaceTheRecordOfTheThirdReplica() {
    alterRecord(leader);
    alterRecord(standbys.getFirst());
    // The leader then asks the healthy standby first.
    Runnable heal = cluster.network.cutLinks((from, _) -> from.equals(standbys.getFirst()), true);
    environment.loop.runFor(5 * SECOND);
    environment.loop.schedule(SECOND / 10, heal);

    assertThat(submitIncrement()).isEqualTo(Status.OK);

    assertThat(readRecord(standbys.getLast())).contains("count", "value");
  }

  private Status submitIncrement() {
    List<Reply> replies = new ArrayList<>();
    byte[] amount = Counters.encodeField("count".getBytes(ISO_8859_1), 1);
    cluster.replyChecker.submitWrite(
        leader,
        createWrite(KEY, Operation.INCREMENT, amount, WriteRequest.AUTOMATIC_MASTER),
        replies::add);
    waitUntil(() -> !replies.isEmpty());
    environment.loop.runFor(SECOND);
    return replies.getFirst().status();
  }

  private static void alterRecord(Node node) {
    node.markSuspect();
    node.getDisk().putValue(KEY, readRecord(node).replace("value", "valve").getBytes(ISO_8859_1));
  }

  private static String readRecord(Node node) {
    return new String(requireNonNull(node.getDisk().getValue(KEY)), ISO_8859_1);
  }
}
