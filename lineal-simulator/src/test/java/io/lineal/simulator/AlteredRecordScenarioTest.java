package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.WriteRequest;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Bad memory alters the record at its master's leader, and no checksum of a file notices. */
class AlteredRecordScenarioTest extends ScriptedScenario {
  AlteredRecordScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
    liveness.checkConvergence();
    environment.loop.runFor(5 * SECOND);
    WriteRequest request =
        new WriteRequest(
            0,
            KEY,
            environment.loop.getNanos() + TIMEOUT,
            environment.random.nextLong(),
            Operation.REPLACE,
            encodeField("password"),
            WriteRequest.UNCONDITIONAL,
            /* siteCount= */ 1,
            WriteRequest.AUTOMATIC_MASTER,
            ExpiryChange.after(Duration.ofDays(1)));
    awaitVersion(client.write(0, cluster.timelines.registerWrite(request)));
    liveness.checkConvergence();
  }

  @Test
  @ExpectedToFail(
      value = "Bug 103: a write that carries the whole record copies the leader's damage",
      withExceptions = AssertionError.class)
  void wholeRecordWriteDoesNotSpreadAnAlteredField() {
    alterRecord(
        record -> new String(record, ISO_8859_1).replace("value", "valve").getBytes(ISO_8859_1));

    var _ = update(0, KEY, "theme");
    environment.loop.runFor(10 * SECOND);

    assertThat(new String(getRemoteRecord(), ISO_8859_1)).doesNotContain("valve");
  }

  @Test
  @ExpectedToFail(
      value = "Bug 104: the leader deletes a record by its own altered expiry time",
      withExceptions = AssertionError.class)
  void alteredExpiryTimeDeletesNoRecord() {
    alterRecord(
        record ->
            RecordFormat.withExpiry(
                record, RecordFormat.getExpiryMillis(record, 0) - Duration.ofDays(1).toMillis()));

    environment.loop.runFor(60 * SECOND);

    assertThat(RecordFormat.isPresent(getRemoteRecord(), 0)).isTrue();
  }

  private void alterRecord(UnaryOperator<byte[]> alteration) {
    SimulatedDisk disk = cluster.selectLeader(0).getDisk();
    disk.putValue(KEY, alteration.apply(requireNonNull(disk.getValue(KEY))));
  }

  private byte[] getRemoteRecord() {
    return requireNonNull(cluster.selectLeader(1).getDisk().getValue(KEY));
  }
}
