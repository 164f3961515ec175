package io.lineal.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Generations;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** C5: one key's writes stay within the generation. The script sets the version on the disk. */
class VersionLimitScenarioTest extends ScriptedScenario {
  VersionLimitScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @Test
  void keyAtHalfOfTheGenerationTakesNoWrite() {
    insertKeyThrough(1);
    Node leader = cluster.selectLeader(0);
    byte[] record = requireNonNull(leader.getDisk().getValue(KEY)).clone();
    RecordFormat.setState(record, Generations.VERSIONS_PER_GENERATION / 2, 0, true);
    leader.getDisk().putValue(KEY, record);
    WriteRequest write =
        new WriteRequest(
            0,
            KEY,
            leader.getProcess().getDeadlineClock().getNanos() + TIMEOUT,
            environment.random.nextLong(),
            Operation.REPLACE,
            encodeField("password"),
            WriteRequest.UNCONDITIONAL,
            /* siteCount= */ 1,
            WriteRequest.AUTOMATIC_MASTER);
    List<Status> replies = new ArrayList<>();

    leader.run(
        replica -> replica.handleRequest(write, (_, status, _, _, _) -> replies.add(status)));
    waitUntil(() -> !replies.isEmpty());

    assertThat(replies).containsExactly(Status.TOO_LARGE);
  }
}
