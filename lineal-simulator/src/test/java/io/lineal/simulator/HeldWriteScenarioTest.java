package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.Message;
import io.lineal.core.message.MessageCodec;
import io.lineal.protocol.Operation;
import io.lineal.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** O7: site 1 forwards more writes than its window admits, and further ones keep arriving. */
class HeldWriteScenarioTest extends ScriptedScenario {
  private static final int WRITE_COUNT = 600;
  private static final int BURST_COUNT = 400;

  /** Beyond the first window, and beyond the writes that a barrier or a disk read reorders. */
  private static final int FIRST_HELD_INDEX = 300;

  HeldWriteScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @Test
  void newWritesDoNotOvertakeHeldOnes() {
    insertKeyThrough(1);
    Set<Long> forwardedIds = new LinkedHashSet<>();
    cluster.network.alterMessages(
        (_, bytes) -> {
          if (MessageCodec.decode(bytes) instanceof Message.Forward forward
              && forward.request() instanceof WriteRequest write) {
            forwardedIds.add(write.writeId());
          }
          return bytes;
        });
    List<Long> submittedIds = new ArrayList<>();

    for (int index = 0; index < WRITE_COUNT; index++) {
      Write write = createWrite(KEY, Operation.UPDATE, encodeField("name"), /* masterSite= */ 0);
      submittedIds.add(write.request.writeId());
      cluster.replyChecker.submitWrite(cluster.selectLeader(1), write, _ -> {});
      environment.loop.runFor(index < BURST_COUNT ? MILLISECOND / 100 : 2 * MILLISECOND);
    }
    environment.loop.runFor(SECOND);

    assertThat(forwardedIds).hasSize(WRITE_COUNT);
    assertThat(
            forwardedIds.stream()
                .map(submittedIds::indexOf)
                .filter(index -> index >= FIRST_HELD_INDEX))
        .isSorted();
  }
}
