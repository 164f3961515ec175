package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Site 4 is cut off, and its links heal at different times. What it lacks is in the logs of the
 * origins, but exceeds the history of a relay.
 */
class StaggeredHealScenarioTest extends ScriptedScenario {
  private static final int CUT_SITE = 4;
  private static final int BACKLOG_WRITE_COUNT = 200;

  /** Exceeds the feeds' retention, so a relay has trimmed what precedes its own backlog. */
  private static final long TRIMMING_CUT_NANOS = 200 * SECOND;

  StaggeredHealScenarioTest() {
    super(
        new Configuration(
            List.of(2, 2, 2, 2, 2),
            /* importsByValue= */ true,
            /* suspicionTimeout= */ Duration.ofMillis(250),
            /* historyBytes= */ 4000,
            /* memoryBytes= */ 1L << 30,
            /* retentionBytes= */ 1 << 20,
            /* maxLogBytes= */ 1L << 30,
            FaultRates.NONE));
  }

  @BeforeEach
  void waitForConvergence() {
    liveness.checkConvergence();
  }

  @Test
  void linksThatHealOneAfterAnotherStartNoCopy() {
    List<Runnable> heals = IntStream.range(0, CUT_SITE).mapToObj(this::cutLink).toList();
    IntStream.range(0, CUT_SITE).forEach(this::writeBacklog);
    environment.loop.runFor(TRIMMING_CUT_NANOS);

    healInOrder(heals);

    assertThat(hasCopied()).isFalse();
  }

  @Test
  void originThatHealsLastIsAwaitedAlthoughAnotherSiteStayedReachable() {
    List<Runnable> heals =
        Stream.of(1, 2, 0).map(site -> cutLinks(site, List.of(3, CUT_SITE))).toList();
    writeBacklog(0);
    environment.loop.runFor(TRIMMING_CUT_NANOS);

    healInOrder(heals);

    assertThat(hasCopied()).isFalse();
  }

  @Test
  void originThatStaysUnreachableIsReplayedFromTheLogOfARelay() {
    cutLink(0);
    List<Runnable> heals = IntStream.range(1, CUT_SITE).mapToObj(this::cutLink).toList();
    writeBacklog(0);
    environment.loop.runFor(60 * SECOND);

    heals.forEach(Runnable::run);
    environment.loop.runFor(3 * SECOND);

    assertThat(hasCopied()).isFalse();
    assertThat(awaitVersion(readAny(CUT_SITE, getKey(0)))).isEqualTo(BACKLOG_WRITE_COUNT);
  }

  @Test
  void originThatStaysUnreachableIsReplacedByACopy() {
    cutLink(0);
    List<Runnable> heals = IntStream.range(1, CUT_SITE).mapToObj(this::cutLink).toList();
    writeBacklog(0);
    environment.loop.runFor(TRIMMING_CUT_NANOS);

    heals.forEach(Runnable::run);
    environment.loop.runFor(9 * SECOND);

    assertThat(hasCopied()).isTrue();
    assertThat(awaitVersion(readAny(CUT_SITE, getKey(0)))).isEqualTo(BACKLOG_WRITE_COUNT);
  }

  @Test
  void intermittentRelayDoesNotRestartTheTimeout() {
    List<Runnable> heals = IntStream.range(0, CUT_SITE).mapToObj(this::cutLink).toList();
    writeBacklog(0);
    environment.loop.runFor(TRIMMING_CUT_NANOS);

    Runnable healRelay = heals.get(1);
    for (int round = 0; round < 3; round++) {
      healRelay.run();
      environment.loop.runFor(3 * SECOND);
      healRelay = cutLink(1);
      environment.loop.runFor(10 * SECOND);
    }

    assertThat(awaitVersion(readAny(CUT_SITE, getKey(0)))).isEqualTo(BACKLOG_WRITE_COUNT);
  }

  @Test
  void timeoutRestartsAfterContactWithTheOrigin() {
    for (int round = 0; round < 3; round++) {
      List<Runnable> heals = Stream.of(1, 2, 3, 0).map(this::cutLink).toList();
      writeBacklog(0);
      environment.loop.runFor(TRIMMING_CUT_NANOS);
      healInOrder(heals);
    }

    assertThat(hasCopied()).isFalse();
  }

  private Runnable cutLink(int site) {
    return cutLinks(site, List.of(CUT_SITE));
  }

  private Runnable cutLinks(int site, List<Integer> otherSites) {
    return cluster.network.cutLinks(
        (source, target) ->
            (source.site == site && otherSites.contains(target.site))
                || (target.site == site && otherSites.contains(source.site)),
        /* buffersMessages= */ false);
  }

  private void writeBacklog(int site) {
    for (int count = 0; count < BACKLOG_WRITE_COUNT; count++) {
      awaitVersion(update(site, getKey(site), "name"));
    }
  }

  private void healInOrder(List<Runnable> heals) {
    for (Runnable heal : heals) {
      heal.run();
      environment.loop.runFor(SECOND);
    }
    liveness.checkConvergence();
  }

  private boolean hasCopied() {
    return environment.getCoverage().containsKey(Coverage.CHECKPOINT_COPY);
  }

  private static Key getKey(int site) {
    return Key.of("user" + site);
  }
}
