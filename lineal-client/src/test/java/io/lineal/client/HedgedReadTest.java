package io.lineal.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.Status;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class HedgedReadTest extends ScriptedSite {
  private static final long MILLISECOND = 1_000_000;
  private static final int READ_COUNT = 1000;

  private final AtomicInteger hedgeCount = new AtomicInteger();

  /** Opens the standby's connection, and earns credit for hedges. */
  @BeforeEach
  void earnCredit() throws InterruptedException {
    CompletableFuture<VersionedRecord> read = client.getAdmin().getFromNodeAsync(1, KEY);
    standby.takeAttempt().reply(Status.OK, 1);
    read.join();
    leader.setHandler(attempt -> attempt.reply(Status.OK, 1));
    standby.setHandler(attempt -> attempt.reply(Status.OK, 1));
    for (int index = 0; index < READ_COUNT; index++) {
      client.get(KEY, ReadOptions.ANY);
    }
    leader.setHandler(unused -> {});
  }

  @Test
  void lateReadIsAnsweredByTheStandbyAtTheSameLevel() {
    standby.setHandler(
        attempt -> attempt.reply(Status.OK, attempt.getRead().level() == ReadLevel.ANY ? 2 : 3));

    assertThat(client.get(KEY, ReadOptions.ANY).getVersion()).isEqualTo(2);
  }

  @Test
  void refusedHedgeLeavesTheReadToItsFirstAttempt() {
    CompletableFuture<ScriptedNode.Attempt> first = new CompletableFuture<>();
    leader.setHandler(first::complete);
    standby.setHandler(
        attempt -> {
          attempt.reply(Status.OVERLOADED);
          hedgeCount.incrementAndGet();
        });
    CompletableFuture<VersionedRecord> read = client.getAsync(KEY, ReadOptions.ANY);
    await().until(() -> hedgeCount.get() > 0);

    first.join().reply(Status.OK, 4);

    assertThat(read.join().getVersion()).isEqualTo(4);
  }

  @Test
  void strongerReadsAndWritesAreNeverHedged() {
    standby.setHandler(attempt -> attempt.reply(Status.OK, 2));
    Duration timeout = Duration.ofMillis(400);
    List<CompletableFuture<?>> calls =
        List.of(
            client.getAsync(KEY, ReadOptions.DEFAULT.withTimeout(timeout)),
            client.getAsync(KEY, ReadOptions.MONOTONIC.withTimeout(timeout)),
            client.getAsync(KEY, ReadOptions.LATEST.withTimeout(timeout)),
            client.writeAsync(KEY, Write.update(Map.of("name", "value")).withTimeout(timeout)));

    calls.forEach(call -> awaitFailure(call, LinealException.class));
  }

  @Test
  void budgetAllowsOneHedgeInTwentyReadsAndThenRaisesTheDelay() {
    HedgeBudget budget = new HedgeBudget(0);
    IntStream.range(0, 100).forEach(unused -> budget.addRead(0));

    assertThat(IntStream.range(0, 100).filter(unused -> budget.tryAcquireHedge(300 * MILLISECOND)))
        .hasSize(5);
    assertThat(budget.addRead(300 * MILLISECOND)).isEqualTo(320 * MILLISECOND);
    assertThat(budget.addRead(3000 * MILLISECOND)).isEqualTo(3010 * MILLISECOND);
  }
}
