package io.lineal.queue.ledger;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lineal.queue.journal.EntryAddress;
import io.lineal.queue.journal.EntryStore;
import io.lineal.queue.journal.FenceVerdict;
import io.lineal.queue.ledger.LedgerMessage.Add;
import io.lineal.queue.ledger.LedgerMessage.AddResult;
import io.lineal.queue.ledger.LedgerMessage.AddStatus;
import io.lineal.queue.ledger.LedgerMessage.CheckFences;
import io.lineal.queue.ledger.LedgerMessage.Entries;
import io.lineal.queue.ledger.LedgerMessage.Failure;
import io.lineal.queue.ledger.LedgerMessage.Fence;
import io.lineal.queue.ledger.LedgerMessage.FenceVerdicts;
import io.lineal.queue.ledger.LedgerMessage.Fenced;
import io.lineal.queue.ledger.LedgerMessage.Hello;
import io.lineal.queue.ledger.LedgerMessage.Ping;
import io.lineal.queue.ledger.LedgerMessage.Read;
import io.lineal.queue.ledger.LedgerMessage.Reply;
import io.lineal.queue.ledger.LedgerMessage.SpaceReport;
import io.lineal.queue.ledger.LedgerMessage.Tail;
import io.lineal.queue.ledger.LedgerMessage.TailRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A queue node's side of one connection: checks the handshake, then answers from the store. */
public final class LedgerSession {
  static final int MAX_READ_BYTES = 4 << 20;
  private static final int MAX_READ_ENTRY_COUNT = 4096;

  private interface StoreQuery {
    Reply run() throws IOException;
  }

  private final Hello identity;
  private final Supplier<Map<String, Long>> diskIds;
  private final Map<String, Long> announcedDiskIds;
  private final EntryStore store;
  private final Executor readExecutor;
  private final Executor recoveryExecutor;
  private final Consumer<LedgerMessage> output;
  private boolean verified;
  private boolean hasLogRequests;
  private boolean reservedForChecks;
  private SpaceReport lastReport = SpaceReport.INITIAL;

  /**
   * Creates a session that has not seen its hello. Reads of the store block, so they run on the
   * executors. Recoveries have their own, because a failover must not wait for bulk reads.
   *
   * @param output sends a message; it is called on any thread
   */
  public LedgerSession(
      Hello identity,
      Supplier<Map<String, Long>> diskIds,
      EntryStore store,
      Executor readExecutor,
      Executor recoveryExecutor,
      Consumer<LedgerMessage> output) {
    this.identity = identity;
    this.diskIds = diskIds;
    this.announcedDiskIds = diskIds.get();
    this.store = store;
    this.readExecutor = readExecutor;
    this.recoveryExecutor = recoveryExecutor;
    this.output = output;
  }

  /**
   * Handles a request. The caller has the store write the entries that this has queued.
   *
   * @throws IOException if the caller must close the connection
   */
  public void handleMessage(LedgerMessage message) throws IOException {
    reservedForChecks |= verified && !hasLogRequests && message instanceof CheckFences;
    if (reservedForChecks) {
      output.accept(answerCheck(message));
    } else {
      hasLogRequests |= !(message instanceof Hello || message instanceof Ping);
      handleLogRequest(message);
    }
  }

  /** Like {@link #handleMessage} once {@link #isReservedForChecks}, but returns the reply. */
  public LedgerMessage answerCheck(LedgerMessage message) throws IOException {
    if (message instanceof CheckFences request) {
      return checkFences(request);
    }
    if (message instanceof Ping) {
      return message;
    }
    throw new IOException(
        "a connection for fence checks got a message of type "
            + message.getClass().getSimpleName());
  }

  /**
   * Returns true from the first fence check. No reply is pending then, and no later call blocks.
   */
  public boolean isReservedForChecks() {
    return reservedForChecks;
  }

  private FenceVerdicts checkFences(CheckFences request) {
    FenceVerdict[] verdicts = new FenceVerdict[request.ledgerIds().length];
    for (int index = 0; index < verdicts.length; index++) {
      verdicts[index] = store.checkFence(request.ledgerIds()[index], request.round());
    }
    return new FenceVerdicts(request.round(), request.ledgerIds(), verdicts);
  }

  private void handleLogRequest(LedgerMessage message) throws IOException {
    switch (message) {
      case Hello hello -> verifyHello(hello);
      case Ping ping when verified -> output.accept(ping);
      case Add add when verified -> addEntry(add);
      case TailRequest request when verified ->
          output.accept(new Tail(request.operationId(), computeTail(request.partition())));
      case Fence fence when verified ->
          replyAfter(
              store.submitFence(fence.ledgerId()),
              recoveryExecutor,
              fence.operationId(),
              Failure.NO_ENTRY,
              () -> new Fenced(fence.operationId(), readCommittedEntryId(fence.ledgerId())));
      case Read read when verified ->
          replyAfter(
              read.isRecovery()
                  ? store.submitFence(read.first().ledgerId())
                  : completedFuture(null),
              read.isRecovery() ? recoveryExecutor : readExecutor,
              read.operationId(),
              read.first().entryId(),
              () -> new Entries(read.operationId(), read.first().entryId(), readEntries(read)));
      default ->
          throw new IOException("unexpected message of type " + message.getClass().getSimpleName());
    }
    SpaceReport report = new SpaceReport(store.getSpace(), store.getCapacityBytes());
    if (!report.equals(lastReport)) {
      lastReport = report;
      output.accept(report);
    }
  }

  /**
   * Q5: returns false once a disk has been replaced. The caller then closes the connection instead
   * of sending a reply, which the client could count together with one of the old disk.
   */
  public boolean isWelcomeCurrent() {
    return announcedDiskIds.equals(diskIds.get());
  }

  /** A client that expects another node gets the answer too, so that it can log what it found. */
  private void verifyHello(Hello expected) throws IOException {
    output.accept(new LedgerMessage.Welcome(identity, announcedDiskIds));
    verified = expected.equals(identity);
    if (!verified) {
      throw new IOException("the client expects " + expected + ", but this is " + identity);
    }
  }

  /** H4: repeats and fence checks advance the tail too: they show that the leader is alive. */
  private EntryAddress computeTail(int partition) {
    EntryAddress last = store.getLastEntry(partition);
    return new EntryAddress(last.ledgerId(), last.entryId() + store.getRepeatCount(partition));
  }

  private void addEntry(Add add) throws IOException {
    EntryAddress address = add.entry().getAddress();
    CompletableFuture<@Nullable Void> durable =
        add.isRecovery()
            ? store.addCopy(address, add.entry().getBytes())
            : store.addUnlessFenced(address, add.entry().getBytes());
    Consumer<AddStatus> reply =
        status -> output.accept(new AddResult(add.operationId(), address.entryId(), status));
    if (durable == null) {
      reply.accept(AddStatus.FENCED);
    } else {
      var _ =
          durable.whenComplete(
              (_, error) -> reply.accept(error == null ? AddStatus.DURABLE : AddStatus.FAILED));
    }
  }

  private void replyAfter(
      CompletableFuture<@Nullable Void> fence,
      Executor executor,
      long operationId,
      long entryId,
      StoreQuery query) {
    Runnable sendReply =
        () -> {
          try {
            fence.join();
            output.accept(query.run());
          } catch (IOException | CompletionException e) {
            output.accept(new Failure(operationId, entryId, String.valueOf(e.getMessage())));
          }
        };
    var _ = fence.whenComplete((_, _) -> executor.execute(sendReply));
  }

  private long readCommittedEntryId(long ledgerId) throws IOException {
    long lastEntryId = store.getLastEntryId(ledgerId);
    StoredEntry lastEntry =
        lastEntryId < 0 ? null : readEntry(new EntryAddress(ledgerId, lastEntryId));
    return lastEntry == null ? -1 : lastEntry.getCommittedEntryId();
  }

  private List<StoredEntry> readEntries(Read read) throws IOException {
    int maxCount = Math.clamp(read.maxCount(), 1, MAX_READ_ENTRY_COUNT);
    long remainingBytes = Math.clamp(read.maxBytes(), 1, MAX_READ_BYTES);
    List<StoredEntry> entries = new ArrayList<>();
    while (entries.size() < maxCount && remainingBytes > 0) {
      long entryId = read.first().entryId() + entries.size();
      StoredEntry entry;
      try {
        entry = readEntry(new EntryAddress(read.first().ledgerId(), entryId));
      } catch (IOException e) {
        if (entries.isEmpty()) {
          throw e;
        }
        break;
      }
      if (entry == null) {
        break;
      }
      entries.add(entry);
      remainingBytes -= entry.getSizeBytes();
    }
    return entries;
  }

  private @Nullable StoredEntry readEntry(EntryAddress address) throws IOException {
    ByteBuffer bytes = store.read(address);
    return bytes == null ? null : StoredEntry.parse(bytes);
  }
}
