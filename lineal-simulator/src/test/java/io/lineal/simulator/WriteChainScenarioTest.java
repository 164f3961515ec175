package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.ExpiryChange;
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
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void insertKey() {
    insertKeyThrough(1);
  }

  @Test
  void ordersAChainWithoutWaitingForItsCommits() {
    List<Write> chain = createChain(100, WriteRequest.UNCONDITIONAL);

    assertThat(submitAll(0, chain)).containsOnly(Status.OK);
    assertThat(chain).map(write -> write.version).isSorted();
  }

  @Test
  void refusesTheWritesBehindAMissingOne() {
    List<Write> chain = createChain(5, WriteRequest.UNCONDITIONAL);
    chain.remove(2);

    assertThat(submitAll(0, chain))
        .containsExactly(Status.OK, Status.OK, Status.NOT_ORDERED, Status.NOT_ORDERED);
  }

  @Test
  void refusesALinkedWriteThatWouldTakeNoVersion() {
    assertThat(submitAll(0, createChain(3, /* condition= */ 3)))
        .containsExactly(Status.OK, Status.NOT_ORDERED, Status.NOT_ORDERED);
  }

  @Test
  void forwardsOnlyTheFirstWrite() {
    assertThat(submitAll(1, createChain(3, WriteRequest.UNCONDITIONAL)))
        .containsExactly(Status.OK, Status.NOT_ORDERED, Status.NOT_ORDERED);
  }

  /** The client delays each attempt at random, and repeats it until its deadline. */
  @Test
  void keepsTheOrderOfChainsThroughMovesAndFailovers() {
    int linkedCommitCount = 0;
    for (int round = 0; round < 60; round++) {
      int site = cluster.timelines.getLatest(KEY).masterSite();
      List<Write> chain = createChain(8, WriteRequest.UNCONDITIONAL);
      chain.forEach(write -> client.write(site, write));
      environment.loop.runFor(environment.random.nextLong(20 * MILLISECOND));
      Node leader = cluster.selectLeader(site);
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

  private List<Write> createChain(int length, long condition) {
    List<Write> chain = new ArrayList<>();
    while (chain.size() < length) {
      chain.add(
          cluster.timelines.registerWrite(
              new WriteRequest(
                  0,
                  KEY,
                  environment.loop.getNanos() + TIMEOUT,
                  environment.random.nextLong(),
                  Operation.UPDATE,
                  encodeField("name"),
                  condition,
                  /* siteCount= */ 1,
                  WriteRequest.AUTOMATIC_MASTER,
                  ExpiryChange.DEFAULT,
                  chain.isEmpty()
                      ? WriteRequest.NO_PREDECESSOR
                      : chain.getLast().request.writeId())));
    }
    return chain;
  }

  /** Sends one attempt of each write at one instant, and returns their outcomes in that order. */
  private List<Status> submitAll(int site, List<Write> writes) {
    List<List<Status>> statuses =
        writes.stream().<List<Status>>map(_ -> new ArrayList<>()).toList();
    Node leader = cluster.selectLeader(site);
    for (int index = 0; index < writes.size(); index++) {
      List<Status> target = statuses.get(index);
      cluster.replyChecker.submitWrite(
          leader, writes.get(index), reply -> target.add(reply.status()));
    }
    waitUntil(() -> statuses.stream().noneMatch(List::isEmpty));
    return statuses.stream().map(List::getFirst).toList();
  }
}
