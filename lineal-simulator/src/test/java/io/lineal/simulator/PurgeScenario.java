package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.PurgeState;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Three sites of two replicas that purge tombstones. Site 0 coordinates the rounds. */
abstract class PurgeScenario extends ScriptedScenario {
  static final long RETENTION = 600 * SECOND;

  PurgeScenario(boolean importsByValue, long retentionBytes) {
    super(
        new Configuration(
                List.of(2, 2, 2),
                importsByValue,
                /* suspicionTimeout= */ Duration.ofMillis(250),
                /* historyBytes= */ 500,
                /* memoryBytes= */ 1L << 30,
                retentionBytes,
                /* maxLogBytes= */ 1 << 30,
                FaultRates.NONE)
            .withTombstoneRetention(Duration.ofNanos(RETENTION)));
  }

  /** Deletes {@code key} through {@code site}, which masters the tombstone. */
  long deleteKey(int site, Key key) {
    return awaitVersion(write(site, key, Operation.DELETE, Bytes.EMPTY, /* masterSite= */ site));
  }

  PurgeState getPurge(int site) {
    return cluster.timelines.getMembership(site).purge();
  }

  void waitForPurge(BooleanSupplier condition) {
    assertThat(environment.loop.runUntil(condition, 3 * RETENTION)).isTrue();
  }
}
