package io.lineal.net;

import static io.lineal.net.FairScheduler.PASS_NANOS;
import static io.lineal.net.FairScheduler.TURN_NANOS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairSchedulerTest {
  private static final long SMALL_NANOS = 2000;
  private static final long LARGE_NANOS = 2 * PASS_NANOS;

  private final Deque<Runnable> deferredTasks = new ArrayDeque<>();
  private final FairScheduler scheduler = new FairScheduler(deferredTasks::add);

  @Test
  void turnWithoutContentionRunsAtOnce() {
    Client client = new Client("a", SMALL_NANOS);
    client.sendRequests(100);
    assertThat(client.waitingCount).isZero();
  }

  @Test
  void workOfOnePassIsBounded() {
    List<Client> clients = createFloods("a", SMALL_NANOS, 100);
    runPasses(1);
    assertThat(sumWork(clients)).isBetween(PASS_NANOS, PASS_NANOS + TURN_NANOS);
  }

  @Test
  void groupsGetEqualTimeWhateverTheirConnectionsAndRequests() {
    List<Client> many = createFloods("a", SMALL_NANOS, 20);
    List<Client> large = createFloods("b", LARGE_NANOS, 1);
    runPasses(1000);
    assertThat(sumWork(many)).isCloseTo(sumWork(large), withinPercentage(2));
    for (Client client : many) {
      assertThat(client.workNanos).isCloseTo(sumWork(many) / 20, withinPercentage(10));
    }
  }

  @Test
  void lightConnectionPrecedesTheBacklogsOfItsGroup() {
    createFloods("a", LARGE_NANOS, 16);
    Client light = new Client("a", SMALL_NANOS);
    runPasses(100);
    for (int pass = 0; pass < 100; pass++) {
      light.sendRequests(10);
      runPasses(1);
      assertThat(light.waitingCount).isZero();
    }
  }

  @Test
  void sharesFollowTheWeights() {
    List<Client> high = createFloods("high", SMALL_NANOS, 1);
    List<Client> normal = createFloods("a", SMALL_NANOS, 5);
    runPasses(1000);
    assertThat(sumWork(high)).isCloseTo(4 * sumWork(normal), withinPercentage(2));
  }

  @Test
  void closedFlowGetsNoTurn() {
    List<Client> clients = createFloods("a", SMALL_NANOS, 3);
    clients.forEach(client -> client.flow.close());
    long workNanos = sumWork(clients);
    runPasses(2);
    assertThat(sumWork(clients)).isEqualTo(workNanos);
    assertThat(deferredTasks).isEmpty();
  }

  private List<Client> createFloods(String groupName, long requestNanos, int count) {
    List<Client> clients =
        Stream.generate(() -> new Client(groupName, requestNanos)).limit(count).toList();
    clients.forEach(client -> client.sendRequests(Integer.MAX_VALUE));
    return clients;
  }

  private static long sumWork(List<Client> clients) {
    return clients.stream().mapToLong(client -> client.workNanos).sum();
  }

  private void runPasses(int count) {
    for (int pass = 0; pass < count && !deferredTasks.isEmpty(); pass++) {
      deferredTasks.remove().run();
    }
  }

  private final class Client {
    final FairScheduler.Flow flow;
    final long requestNanos;
    int waitingCount;
    long workNanos;

    Client(String groupName, long requestNanos) {
      this.requestNanos = requestNanos;
      this.flow = scheduler.openFlow(groupName, groupName.equals("high") ? 4 : 1, this::runTurn);
    }

    void sendRequests(int count) {
      waitingCount += count;
      flow.requestTurn();
    }

    boolean runTurn() {
      for (; waitingCount > 0 && flow.hasTimeLeft(); waitingCount--) {
        flow.charge(requestNanos);
        workNanos += requestNanos;
      }
      return waitingCount > 0;
    }
  }
}
