package io.lineal.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.Change;
import io.lineal.core.format.LogEntry;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.WriteRequest;
import java.time.Duration;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** E1: what the log gets for an update of a record that expires. */
@ParameterizedClass
@EnumSource(FormatLevel.class)
class ExpiringUpdateScenarioTest extends ScriptedScenario {
  private final FormatLevel level;

  ExpiringUpdateScenarioTest(FormatLevel level) {
    super(
        createConfiguration(/* importsByValue= */ true, 1 << 20, 1 << 30, FaultRates.NONE)
            .withInitialFormatLevel(level));
    this.level = level;
  }

  @BeforeEach
  void insertRecord() {
    liveness.checkConvergence();
    writeField("name", ExpiryChange.after(Duration.ofHours(1)));
    liveness.checkConvergence();
  }

  @Test
  void updateThatKeepsTheExpiryTimeIsADeltaOnceTheUpgradeIsFinalized() {
    long expiryMillis = readExpiryMillis(0);

    writeField("password", ExpiryChange.DEFAULT);
    liveness.checkConvergence();

    assertThat(findLastChange().getKind())
        .isEqualTo(level == FormatLevel.CURRENT ? Change.Kind.DELTA : Change.Kind.IMAGE);
    assertThat(readExpiryMillis(1)).isEqualTo(expiryMillis).isNotEqualTo(RecordFormat.NO_EXPIRY);
  }

  @Test
  void updateThatChangesTheExpiryTimeHasTheWholeRecord() {
    writeField("password", ExpiryChange.after(Duration.ofHours(2)));

    assertThat(findLastChange().getKind()).isEqualTo(Change.Kind.IMAGE);
  }

  private void writeField(String name, ExpiryChange expiry) {
    WriteRequest request =
        new WriteRequest(
            0,
            KEY,
            environment.loop.getNanos() + TIMEOUT,
            environment.random.nextLong(),
            Operation.UPDATE,
            encodeField(name),
            WriteRequest.UNCONDITIONAL,
            /* siteCount= */ 1,
            WriteRequest.AUTOMATIC_MASTER,
            expiry);
    awaitVersion(client.write(0, cluster.timelines.registerWrite(request)));
  }

  private long readExpiryMillis(int site) {
    Client.Call read = readAny(site, KEY);
    awaitVersion(read);
    return RecordFormat.getExpiryMillis(Objects.requireNonNull(read.getFinalReply()).record(), 0);
  }

  private Change findLastChange() {
    return cluster.getLog(0).getRetainedEntries().reversed().stream()
        .map(entry -> LogEntry.parse(entry).readChanges())
        .filter(changes -> changes.hasNext())
        .findFirst()
        .orElseThrow()
        .next();
  }
}
