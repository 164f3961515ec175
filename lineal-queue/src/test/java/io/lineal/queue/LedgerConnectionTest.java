package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.core.spi.PartitionLog;
import io.lineal.net.HostResolver;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client's connections when addresses are wrong, silent or slow to resolve. */
final class LedgerConnectionTest {
  private static final InetAddress OTHER_ADDRESS = InetAddress.ofLiteral("127.0.0.2");

  private final AtomicReference<HostResolver.Lookup> lookup =
      new AtomicReference<>(_ -> List.of(TestSite.LOOPBACK));
  private TestSite site;

  /** Node 0 has a host name, which the client resolves with {@link #lookup}. */
  @BeforeEach
  void startSite(@TempDir Path directory) throws IOException {
    site = new TestSite(directory, 3);
    QueueNodeAddress node = site.getAddresses().getFirst();
    site.getAddresses()
        .set(
            0,
            new QueueNodeAddress(
                "localhost",
                node.bookiePort(),
                node.zooKeeperPort(),
                node.quorumPort(),
                node.electionPort(),
                node.repairPort()));
    site.startAll();
  }

  @AfterEach
  void stopSite() {
    site.close();
  }

  private QueueClient joinClient() throws IOException {
    return site.joinClient(new HostResolver(host -> lookup.get().findAddresses(host)));
  }

  /** Makes the name of node 0 lead to the ledger port of node {@code targetIndex}. */
  private TcpForwarder redirectFirstNode(int targetIndex) throws IOException {
    lookup.set(_ -> List.of(OTHER_ADDRESS));
    return new TcpForwarder(
        OTHER_ADDRESS,
        site.getAddresses().getFirst().bookiePort(),
        site.getAddresses().get(targetIndex).bookiePort());
  }

  private boolean isConnected(QueueClient client, int index) {
    return client.isConnected(site.getAddresses().get(index));
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(TaskQueue.TIMEOUT).until(condition);
  }

  @Test
  void countsANodeOnceThoughTwoAddressesLeadToIt() throws IOException {
    try (var _ = redirectFirstNode(1)) {
      QueueClient client = joinClient();
      BlockingWriter writer = site.open(client, 0);
      writer.commit("a");

      site.stopNode(2);
      writer.send(new byte[1], 1);

      assertThat(writer.awaitOutcome()).isFalse();
      assertThat(isConnected(client, 0)).isFalse();
      assertThat(client.getLog(0, site.getOwner()).isMajorityReachable()).isFalse();
    }
  }

  @Test
  void triesTheNextAddressWhenOneLeadsToAnotherNode() throws IOException {
    try (var _ = redirectFirstNode(1)) {
      lookup.set(_ -> List.of(OTHER_ADDRESS, TestSite.LOOPBACK));
      QueueClient client = joinClient();
      BlockingWriter writer = site.open(client, 0);
      waitUntil(() -> isConnected(client, 0));

      site.stopNode(2);

      writer.commit("a");
      assertThat(writer.readTexts()).containsExactly("a");
    }
  }

  @Test
  void followsANodeToItsNewAddressWhenTheOldOneFallsSilent() throws IOException {
    try (TcpForwarder oldAddress = redirectFirstNode(0)) {
      QueueClient client = joinClient();
      BlockingWriter writer = site.open(client, 0);
      waitUntil(() -> isConnected(client, 0));

      oldAddress.makeSilent();
      waitUntil(() -> !isConnected(client, 0));
      lookup.set(_ -> List.of(TestSite.LOOPBACK));
      waitUntil(() -> isConnected(client, 0));
      site.stopNode(2);

      writer.commit("a");
      assertThat(writer.readTexts()).containsExactly("a");
    }
  }

  @Test
  void commitsWhileANameLookupHangs() throws IOException {
    CompletableFuture<@Nullable Void> lookupStarted = new CompletableFuture<>();
    CompletableFuture<List<InetAddress>> answer = new CompletableFuture<>();
    lookup.set(
        _ -> {
          lookupStarted.complete(null);
          return answer.join();
        });
    QueueClient client = joinClient();
    waitUntil(lookupStarted::isDone);

    site.open(client, 0).commit("a", "b");

    assertThat(isConnected(client, 0)).isFalse();
    answer.complete(List.of(TestSite.LOOPBACK));
    waitUntil(() -> isConnected(client, 0));
  }

  @Test
  void showsAStandbyThatTheTailGrows() throws IOException {
    PartitionLog standby = joinClient().getLog(0, site.getOwner());
    QueueClient client = joinClient();
    List<Long> tails = new ArrayList<>();

    for (int epoch = 0; epoch < 2; epoch++) {
      BlockingWriter writer = site.open(client, 0);
      for (String text : List.of("a", "b")) {
        writer.commit(text);
        int tailCount = tails.size();
        standby.probeTail(tails::add);
        site.getOwner().runUntil(() -> tails.size() > tailCount);
      }
    }

    assertThat(tails).isSorted().doesNotHaveDuplicates();
    waitUntil(standby::isMajorityReachable);
  }
}
