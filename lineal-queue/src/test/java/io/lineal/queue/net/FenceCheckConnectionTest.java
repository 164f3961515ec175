package io.lineal.queue.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.lineal.net.HostResolver;
import io.lineal.queue.TestCertificates;
import io.lineal.queue.journal.EntryAddress;
import io.lineal.queue.journal.LedgerStore;
import io.lineal.queue.ledger.FenceCheck;
import io.lineal.queue.ledger.FenceChecker;
import io.lineal.queue.ledger.LedgerClient;
import io.lineal.queue.ledger.LedgerMessage.Hello;
import io.lineal.queue.ledger.QuorumWriter;
import io.lineal.security.NodeTls;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Fence checks over sockets, on one queue node with a real journal. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class FenceCheckConnectionTest implements QuorumWriter.Listener {
  private static final long LEDGER_ID = 1;
  private static final String HOST = "127.0.0.1";

  private final boolean usesTls;
  private final EventLoop loop = Channels.createLoop("test-client");
  private final AtomicReference<Map<String, Long>> diskIds = new AtomicReference<>(Map.of());
  private final CompletableFuture<Boolean> firstCommit = new CompletableFuture<>();
  private final CompletableFuture<Boolean> checkFailure = new CompletableFuture<>();
  private final CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();
  private volatile String replyThreadStatus = "";
  private volatile boolean recordsThreadStatus;
  private volatile @Nullable Thread checkThread;
  private TestCertificates certificates;
  private @Nullable NodeTls tls;
  private @Nullable NodeTls serverTls;
  private Path directory;
  private int port;
  private LedgerStore store;
  private LedgerServer server;
  private QuorumWriter writer;
  private FenceCheck check;

  FenceCheckConnectionTest(boolean usesTls) {
    this.usesTls = usesTls;
  }

  @BeforeEach
  void startNodeAndClient(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    certificates = new TestCertificates(directory.resolve("security"));
    tls = usesTls ? certificates.createTls("client") : null;
    serverTls = usesTls ? certificates.createTls("server") : null;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral(HOST))) {
      port = socket.getLocalPort();
    }
    startNode();
    List<String> ensemble = List.of(HOST + ":" + port);
    writer =
        loop.submit(
                () -> {
                  LedgerClient client =
                      new LedgerClient(createNetwork(), this::createHello, () -> ensemble);
                  client.start();
                  return client.createWriter(LEDGER_ID, ensemble, this);
                })
            .get();
    appendEntry();
    firstCommit.get(60, SECONDS);
    check =
        loop.submit(
                () ->
                    new FenceChecker(createNetwork(), this::createHello)
                        .createCheck(LEDGER_ID, ensemble, checkFailure::completeExceptionally))
            .get();
    for (int count = 0; count < 10; count++) {
      awaitCheck();
    }
  }

  private void startNode() throws IOException {
    store =
        new LedgerStore(Files.createDirectories(directory.resolve("journal")), _ -> {}, _ -> {});
    server =
        new LedgerServer(
            new InetSocketAddress(InetAddress.ofLiteral(HOST), port),
            store,
            () -> createHello(HOST + ":" + port),
            this::getDiskIds,
            serverTls);
  }

  /** The node calls this before each reply. */
  private Map<String, Long> getDiskIds() {
    boolean isCheckThread = Thread.currentThread().getName().equals("ledger-check");
    if (isCheckThread) {
      checkThread = Thread.currentThread();
    }
    if (recordsThreadStatus && isCheckThread) {
      try {
        replyThreadStatus = Files.readString(Path.of("/proc/thread-self/status"));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    return diskIds.get();
  }

  private void stopNode() throws IOException {
    server.close();
    store.close();
  }

  @AfterEach
  void stopNodeAndClient() throws IOException {
    stallEnd.complete(true);
    Channels.stopLoop(loop);
    stopNode();
  }

  private SocketNetwork createNetwork() {
    return new SocketNetwork(loop, HostResolver.SYSTEM, tls);
  }

  private Hello createHello(String nodeId) {
    return new Hello("cluster", "site", new UUID(1, 1), nodeId);
  }

  @Override
  public void onCommitted(long entryId, long recoveryEntryId) {
    firstCommit.complete(true);
  }

  @Override
  public void onFailed(IOException cause) {
    firstCommit.completeExceptionally(cause);
  }

  private void appendEntry() {
    loop.execute(() -> writer.append(ByteBuffer.allocate(1)));
  }

  private void awaitCheck() throws Exception {
    CompletableFuture<Boolean> confirmed = new CompletableFuture<>();
    loop.execute(() -> check.addWaiter(() -> confirmed.complete(true)));
    CompletableFuture.anyOf(confirmed, checkFailure).get(60, SECONDS);
  }

  private CompletableFuture<?> queueEntry(long entryId, int sizeBytes) {
    try {
      EntryAddress address = new EntryAddress(LEDGER_ID, entryId);
      return Objects.requireNonNull(store.addUnlessFenced(address, ByteBuffer.allocate(sizeBytes)));
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  /** A callback of an entry blocks the thread that writes the journal, as a stalled sync does. */
  @Test
  void answersWhileTheJournalIsStalledAndItsQueueIsFull() throws Exception {
    CompletableFuture<Boolean> stallStart = new CompletableFuture<>();
    var _ =
        queueEntry(100, 1)
            .thenRunAsync(
                () -> {
                  stallStart.complete(true);
                  stallEnd.join();
                },
                Runnable::run);
    appendEntry();
    stallStart.get(60, SECONDS);
    Thread filler =
        Thread.ofPlatform()
            .start(
                () -> {
                  for (long entryId = 101; entryId < 105; entryId++) {
                    var _ = queueEntry(entryId, 7 << 20);
                  }
                });
    await().until(() -> filler.getState() == Thread.State.WAITING);

    for (int count = 0; count < 100; count++) {
      awaitCheck();
    }

    assertThat(filler.isAlive()).isTrue();
    stallEnd.complete(true);
    filler.join();
  }

  @Test
  void answersOnEachCpuToWhichTheClientIsPinned() throws Exception {
    recordsThreadStatus = true;
    List<Integer> cpus = ThreadScheduling.getProcessCpus();
    for (int cpu : List.of(cpus.getFirst(), cpus.getLast(), cpus.getFirst())) {
      loop.submit(() -> ThreadScheduling.setCpus(ThreadScheduling.CURRENT_THREAD, List.of(cpu)))
          .get();
      for (int count = 0; count < 300; count++) {
        awaitCheck();
      }

      assertThat(replyThreadStatus).contains("Cpus_allowed_list:\t" + cpu + "\n");
    }
  }

  /** The checks go on, so the connection is not closed as a silent one. */
  @Test
  void revocationEndsTheThreadOfAConnection() throws Exception {
    assumeTrue(usesTls);
    while (checkThread == null) {
      awaitCheck();
    }
    Thread thread = checkThread;

    certificates.revokeNode("client");
    Objects.requireNonNull(serverTls).reloadRevocations();

    await()
        .atMost(60, SECONDS)
        .until(
            () -> {
              loop.execute(() -> check.addWaiter(() -> {}));
              return !thread.isAlive();
            });
  }

  @Test
  void votesAfterARestart() throws Exception {
    stopNode();
    startNode();

    awaitCheck();

    assertThat(checkFailure).isNotDone();
  }

  @Test
  void reportsAFenceAfterARestart() throws Exception {
    store.fence(LEDGER_ID);
    stopNode();
    startNode();

    assertThatThrownBy(this::awaitCheck).hasMessageContaining("has fenced this writer");
  }

  @Test
  void givesNoVoteWithAnEmptyJournal() throws Exception {
    stopNode();
    directory = directory.resolve("replaced");
    startNode();

    assertThatThrownBy(this::awaitCheck).hasMessageContaining("no majority");
  }

  @Test
  void reconnectsWhenADiskIsRegistered() throws Exception {
    diskIds.set(Map.of("another node", 1L));

    awaitCheck();

    assertThat(checkFailure).isNotDone();
  }
}
