package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Operation;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** T6. {@link Timelines} checks at every commit that the write's predecessor has committed. */
final class WriteChainScenarioTest extends ScriptedScenario {
  WriteChainScenarioTest() {
    super(createConfiguration(FormatLevel.CURRENT));
  }

  private static Configuration createConfiguration(FormatLevel level) {
    return createConfiguration(/* importsByValue= */ true, 1 << 20, 1 << 30, FaultRates.NONE)
        .withInitialFormatLevel(level);
  }

  @BeforeEach
  void insertKey() {
    insertKeyThrough(1);
  }

  @Test
  void ordersAChainWithoutWaitingForItsCommits() {
    List<Write> chain = createChain(this, 100, WriteRequest.UNCONDITIONAL);

    assertThat(submitAll(this, 0, chain)).containsOnly(Status.OK);
    assertThat(chain).map(write -> write.version).isSorted();
  }

  @Test
  void refusesTheWritesBehindAMissingOne() {
    List<Write> chain = createChain(this, 5, WriteRequest.UNCONDITIONAL);
    chain.remove(2);

    assertThat(submitAll(this, 0, chain))
        .containsExactly(Status.OK, Status.OK, Status.NOT_ORDERED, Status.NOT_ORDERED);
  }

  @Test
  void refusesALinkedWriteThatWouldTakeNoVersion() {
    assertThat(submitAll(this, 0, createChain(this, 3, /* condition= */ 3)))
        .containsExactly(Status.OK, Status.NOT_ORDERED, Status.NOT_ORDERED);
  }

  /** The third write moves the record, so the rest is redirected to the writer's site. */
  @Test
  void forwardsAChainAndKeepsItsOrderThroughTheMove() {
    List<Write> chain = createChain(this, 10, WriteRequest.UNCONDITIONAL);

    assertThat(submitAll(this, 1, chain)).containsOnly(Status.OK);
    assertThat(chain).map(write -> write.version).isSorted();
    assertThat(cluster.timelines.getLatest(KEY).masterSite()).isEqualTo(1);
  }

  @Test
  void forwardsNoLinkedWriteAtThePreviousLevel() {
    ScriptedScenario previous = new ScriptedScenario(createConfiguration(FormatLevel.PREVIOUS)) {};
    previous.insertKeyThrough(1);

    assertThat(submitAll(previous, 1, createChain(previous, 3, WriteRequest.UNCONDITIONAL)))
        .containsExactly(Status.OK, Status.NOT_ORDERED, Status.NOT_ORDERED);
  }

  /** The client delays each attempt at random, and repeats it until its deadline. */
  @Test
  void keepsTheOrderOfChainsThroughMovesAndFailovers() {
    int linkedCommitCount = 0;
    for (int round = 0; round < 120; round++) {
      int site = cluster.drawSite();
      List<Write> chain = createChain(this, 8, WriteRequest.UNCONDITIONAL);
      chain.forEach(write -> client.write(site, write));
      environment.loop.runFor(environment.random.nextLong(100 * MILLISECOND));
      Node leader = cluster.selectLeader(cluster.drawSite());
      if (round % 2 == 0) {
        moveKey(KEY, (site + 1) % cluster.getSiteCount());
      } else {
        leader.crash();
        environment.loop.runFor(SECOND);
        leader.start();
      }
      environment.loop.runFor(TIMEOUT + SECOND);

      assertThat(chain.stream().filter(Write::isCommitted).map(write -> write.version)).isSorted();
      linkedCommitCount += (int) chain.stream().skip(1).filter(Write::isCommitted).count();
    }

    assertThat(linkedCommitCount).isGreaterThan(100);
    liveness.checkConvergence();
  }

  private static List<Write> createChain(ScriptedScenario scenario, int length, long condition) {
    List<Write> chain = new ArrayList<>();
    while (chain.size() < length) {
      chain.add(
          scenario.cluster.timelines.registerWrite(
              new WriteRequest(
                  0,
                  KEY,
                  scenario.environment.loop.getNanos() + TIMEOUT,
                  scenario.environment.random.nextLong(),
                  Operation.UPDATE,
                  encodeField("name"),
                  condition,
                  /* siteCount= */ 1,
                  WriteRequest.AUTOMATIC_MASTER,
                  ExpiryChange.DEFAULT,
                  chain.isEmpty() ? WriteRequest.NO_PREDECESSOR : chain.getLast().request.writeId(),
                  /* stamp= */ null)));
    }
    return chain;
  }

  /** Sends one attempt of each write at one instant, and returns their outcomes in that order. */
  private static List<Status> submitAll(ScriptedScenario scenario, int site, List<Write> writes) {
    List<List<Status>> statuses =
        writes.stream().<List<Status>>map(_ -> new ArrayList<>()).toList();
    Node leader = scenario.cluster.selectLeader(site);
    for (int index = 0; index < writes.size(); index++) {
      List<Status> target = statuses.get(index);
      scenario.cluster.replyChecker.submitWrite(
          leader, writes.get(index), reply -> target.add(reply.status()));
    }
    scenario.waitUntil(() -> statuses.stream().noneMatch(List::isEmpty));
    return statuses.stream().map(List::getFirst).toList();
  }
}
