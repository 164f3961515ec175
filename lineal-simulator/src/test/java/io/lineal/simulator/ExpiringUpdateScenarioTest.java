package io.lineal.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.Change;
import io.lineal.core.format.LogEntry;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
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
    setExpiry(Duration.ofHours(1));
    liveness.checkConvergence();
  }

  @Test
  void updateThatKeepsTheExpiryTimeIsADeltaOnceTheUpgradeIsFinalized() {
    long expiryMillis = readExpiryMillis(0);

    awaitVersion(update(0, KEY, "password"));
    liveness.checkConvergence();

    assertThat(findLastChange().getKind())
        .isEqualTo(level == FormatLevel.CURRENT ? Change.Kind.DELTA : Change.Kind.IMAGE);
    assertThat(readExpiryMillis(1)).isEqualTo(expiryMillis).isNotEqualTo(RecordFormat.NO_EXPIRY);
  }

  @Test
  void updateThatChangesTheExpiryTimeHasTheWholeRecord() {
    setExpiry(Duration.ofHours(2));

    assertThat(findLastChange().getKind()).isEqualTo(Change.Kind.IMAGE);
  }

  private void setExpiry(Duration timeToLive) {
    awaitVersion(client.write(0, createExpiringWrite(Operation.UPDATE, "name", timeToLive)));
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
