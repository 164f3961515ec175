package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.Change;
import io.lineal.core.format.ChangeRun;
import io.lineal.core.message.Message;
import io.lineal.core.message.MessageCodec;
import io.lineal.protocol.RecordFormat;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * X5: site 1 receives a delta whose version and predecessor are both altered. Its leader logs that
 * only by reference, because the simulator fails any run that logs a wrong version.
 */
class WrongDeltaScenarioTest extends ScriptedScenario {
  private long version;

  WrongDeltaScenarioTest() {
    super(/* importsByValue= */ false, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void deliverWrongDelta() {
    insertKeyThrough(1);
    environment.loop.runFor(300 * SECOND); // Until a checkpoint, each write has the whole record.
    for (Node node : cluster.getNodes(1)) {
      // Removes the check that fails a run at its first version gap.
      node.getProcess().setOnTaskEnd(node.getStore()::endTask);
    }
    cluster.network.alterMessages(
        (target, message) -> target.site == 1 ? alterDelta(message) : message);
    version = awaitVersion(update(0, KEY, "email"));
    waitUntil(() -> cluster.selectLeader(1).getStore().peekVersion(KEY) > version);
    cluster.network.alterMessages((_, message) -> message);
    environment.loop.runFor(60 * SECOND);
  }

  @Test
  void otherKeysAndSitesAreServed() {
    long otherVersion = awaitVersion(update(1, OTHER_KEY, "name"));

    assertThat(awaitVersion(readAny(1, OTHER_KEY))).isIn(0L, otherVersion);
    assertThat(awaitVersion(readAny(2, KEY))).isEqualTo(version);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 96: no peer has the version of a wrong delta, so its key stays unreadable",
      withExceptions = AssertionError.class)
  void keyIsRepairedFromAnotherSite() {
    Client.Call read = readAny(1, KEY);
    waitUntil(read::isDone);

    assertThat(read.getFinalReply()).isNotNull().extracting(Reply::getVersion).isEqualTo(version);
  }

  private static byte[] alterDelta(byte[] message) {
    if (!(MessageCodec.decode(message) instanceof Message.StreamBatch batch)
        || batch.mutations().changes().length == 0) {
      return message;
    }
    Change delta = batch.mutations().readChanges().next();
    byte[] record = Arrays.copyOfRange(delta.bytes(), delta.getRecordOffset(), delta.getLength());
    RecordFormat.setState(record, delta.getVersion() + 64, delta.getNextMasterSite(), true);
    Change altered =
        Change.createDelta(
            KEY,
            record,
            Arrays.copyOfRange(record, RecordFormat.HEADER_BYTES, record.length),
            new Change.Metadata(
                /* afterOrigin= */ 0,
                /* afterSequence= */ 1,
                delta.getWriteId(),
                delta.getResult(),
                delta.getCommitTimeMillis(),
                /* multiSite= */ false));
    return MessageCodec.encode(
        new Message.StreamBatch(
            batch.origin(),
            batch.subscriberEpoch(),
            batch.subscriptionId(),
            batch.lastSequence(),
            ChangeRun.of(altered.bytes())));
  }
}
