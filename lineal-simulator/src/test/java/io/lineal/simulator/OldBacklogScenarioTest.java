package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.LogEntry;
import io.lineal.core.message.Message.Push;
import io.lineal.core.message.MessageCodec;
import io.lineal.protocol.Key;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** S7: a standby is behind its leader's history, and the log has imports by reference. */
class OldBacklogScenarioTest extends ScriptedScenario {
  OldBacklogScenarioTest() {
    super(/* importsByValue= */ false, /* retentionBytes= */ 1 << 20);
  }

  /** A standby that takes a copy would pass such an entry, and keep the record's older version. */
  @Test
  void leaderPushesNoEntryThatLacksItsImports() {
    liveness.checkConvergence();
    Node leader = cluster.selectLeader(1);
    Node standby = cluster.getNodes(1).getLast();
    leader.getStore().setCapacity(4);
    standby.crash();
    for (int index = 0; index < 200; index++) {
      submitUpdate(0, Key.of("user" + index), _ -> {});
      environment.loop.runFor(10 * MILLISECOND);
    }
    environment.loop.runFor(SECOND);

    List<Push> pushes = new ArrayList<>();
    cluster.network.alterMessages(
        (target, message) -> {
          if (target.equals(standby) && MessageCodec.decode(message) instanceof Push push) {
            pushes.add(push);
          }
          return message;
        });
    standby.start();
    liveness.checkConvergence();

    assertThat(pushes).noneMatch(push -> LogEntry.mayOmitImports(push.entry()));
    assertThat(environment.getCoverage()).containsKey(Coverage.LOCAL_COPY);
  }
}
