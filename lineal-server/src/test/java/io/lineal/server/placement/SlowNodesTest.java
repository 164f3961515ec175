package io.lineal.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** H7 in a model site, whose rounds stand for seconds. */
class SlowNodesTest {
  private static final long MILLISECOND = 1_000_000;
  private static final ServiceDelay PROMPT = createDelay(0.1, 0.3);
  private static final ServiceDelay HALF_CPU = createDelay(2.5, 0.3);
  private static final ServiceDelay PAUSING = createDelay(17, 0.3);

  private final Random random = new Random(1);
  private final List<SlowNodes> nodes = new ArrayList<>();
  private int changeCount;

  @ParameterizedTest
  @ValueSource(ints = {2, 36})
  void slowNodeIsAvoidedUntilItRecovers(int nodeCount) {
    startSite(nodeCount);

    runRounds(8, node -> node == 1 ? HALF_CPU : PROMPT);
    assertThat(nodes).allMatch(node -> node.listNodes().equals(Set.of(1)));
    runRounds(300, node -> node == 1 ? HALF_CPU : createDelay(0.2, 0.5));
    runRounds(12, _ -> PROMPT);

    assertThat(nodes).allMatch(node -> node.listNodes().isEmpty());
    assertThat(changeCount).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 36})
  void delayThatAllNodesShareMakesNoneSlow(int nodeCount) {
    startSite(nodeCount);

    runRounds(600, _ -> createDelay(random.nextDouble(10, 25), random.nextDouble(0.2, 1)));

    assertThat(changeCount).isZero();
  }

  @Test
  void stallBelowTheRoundTripOfTheNetworkMakesNoNodeSlow() {
    startSite(2);
    nodes.forEach(node -> node.recordRoundTrip(6 * MILLISECOND));

    runRounds(100, node -> node == 1 ? createDelay(6, 0.3) : PROMPT);
    assertThat(changeCount).isZero();

    runRounds(8, node -> node == 1 ? PAUSING : PROMPT);
    assertThat(nodes).allMatch(node -> node.listNodes().equals(Set.of(1)));
  }

  @Test
  void nodeWhoseRequestsFailIsSlowForAShorterStall() {
    startSite(8);
    nodes.forEach(node -> node.recordRoundTrip(6 * MILLISECOND));

    for (int round = 1; round <= 100; round++) {
      // The failures reach every node, and end with the handover.
      long failureCount = Math.min(round, 10);
      nodes.forEach(node -> node.recordFailures(failureCount));
      runRounds(1, node -> createDelay(node == 1 ? 6 : 1, 0.3));
    }

    assertThat(nodes).allMatch(node -> node.listNodes().equals(Set.of(1)));
    assertThat(changeCount).isEqualTo(1);
  }

  @Test
  void nodeWithAStarvedNetworkIsSlow() {
    startSite(8);
    for (int node = 0; node < nodes.size(); node++) {
      nodes.get(node).recordRoundTrip((node == 1 ? 40 : 6) * MILLISECOND);
    }

    runRounds(8, _ -> PROMPT);

    assertThat(nodes).allMatch(node -> node.listNodes().equals(Set.of(1)));
  }

  @Test
  void nodeIsSlowOnlyWhileItsSiteHasRequests() {
    startSite(2);
    nodes.get(1).setRequestRate(10);
    runRounds(60, node -> node == 1 ? PAUSING : PROMPT);
    assertThat(changeCount).isZero();

    nodes.get(1).setRequestRate(1000);
    runRounds(4, node -> node == 1 ? PAUSING : PROMPT);
    nodes.get(1).setRequestRate(0);
    runRounds(60, node -> node == 1 ? PAUSING : PROMPT);
    assertThat(nodes).allMatch(node -> node.listNodes().equals(Set.of(1)));

    nodes.getFirst().setRequestRate(0);
    runRounds(6, node -> node == 1 ? PAUSING : PROMPT);
    assertThat(nodes).allMatch(node -> node.listNodes().isEmpty());
  }

  @Test
  void pauseOfFiveSecondsMakesNoNodeSlow() {
    startSite(2);

    runRounds(5, node -> node == 1 ? createDelay(500, 0) : PROMPT);
    runRounds(20, _ -> PROMPT);

    assertThat(changeCount).isZero();
  }

  @Test
  void nodeStaysIfItsPeerCouldNotCarryItsLeaders() {
    startSite(2);

    runRounds(60, node -> node == 1 ? createDelay(17, 0.6) : createDelay(0.1, 0.7));

    assertThat(changeCount).isZero();
  }

  @Test
  void nodeThatIsSlowOnlyAsALeaderReturnsEverMoreRarely() {
    startSite(2);

    runRounds(900, node -> node == 1 && nodes.get(1).listNodes().isEmpty() ? PAUSING : PROMPT);

    // Its recoveries take 5, 20, 80, 320 and 640 rounds.
    assertThat(changeCount).isEqualTo(9);
  }

  @Test
  void reportOfASilentNodeExpires() {
    SlowNodes node = new SlowNodes(0);
    node.handleReport(1, new NodeMessage.DelayReport(PAUSING, 0, 0, /* slow= */ true));
    assertThat(node.listNodes()).containsExactly(1);

    IntStream.range(0, 6).forEach(_ -> node.finishRound());

    assertThat(node.listNodes()).isEmpty();
  }

  /** A request waits for the rest of a pause: pause / 2 for the share pause / period of them. */
  @ParameterizedTest
  @CsvSource({"100, 300, 16.7", "10, 20, 2.5"})
  void meterEstimatesTheMeanWaitForPeriodicPauses(int pauseMillis, int periodMillis, double mean) {
    DelayMeter.Sums sums = new DelayMeter.Sums();
    long pauseNanos = pauseMillis * MILLISECOND;
    for (long nanos = 0; nanos < 600_000 * MILLISECOND; ) {
      long intervalNanos = random.nextLong(10 * MILLISECOND, 50 * MILLISECOND);
      long lateNanos =
          Math.max(pauseNanos - (nanos + intervalNanos) % (periodMillis * MILLISECOND), 0);
      sums.addSample(intervalNanos, lateNanos, intervalNanos / 4);
      nanos += intervalNanos + lateNanos;
    }

    assertThat(sums.computeDelay().stallNanos() / 1e6).isBetween(0.7 * mean, 1.3 * mean);
  }

  @Test
  void threadThatIsLateByItsOwnWorkHasNoStall() {
    DelayMeter.Sums sums = new DelayMeter.Sums();

    sums.addSample(20 * MILLISECOND, 80 * MILLISECOND, 100 * MILLISECOND);

    assertThat(sums.computeDelay()).isEqualTo(new ServiceDelay(0, 1));
  }

  private void startSite(int nodeCount) {
    IntStream.range(0, nodeCount).mapToObj(SlowNodes::new).forEach(nodes::add);
    nodes.forEach(node -> node.setRequestRate(10_000));
    runRounds(20, _ -> PROMPT);
  }

  private void runRounds(int roundCount, IntFunction<ServiceDelay> delayByNode) {
    for (int round = 0; round < roundCount; round++) {
      Set<Integer> previous = nodes.getFirst().listNodes();
      for (int sender = 0; sender < nodes.size(); sender++) {
        nodes.get(sender).setShardDelay(0, delayByNode.apply(sender));
        NodeMessage.DelayReport report =
            (NodeMessage.DelayReport)
                NodeMessage.decode(nodes.get(sender).finishRound().toFrame().message());
        for (int receiver = 0; receiver < nodes.size(); receiver++) {
          if (receiver != sender) {
            nodes.get(receiver).handleReport(sender, report);
          }
        }
      }
      changeCount += previous.equals(nodes.getFirst().listNodes()) ? 0 : 1;
    }
  }

  private static ServiceDelay createDelay(double stallMillis, double utilization) {
    return new ServiceDelay((long) (stallMillis * MILLISECOND), utilization);
  }
}
