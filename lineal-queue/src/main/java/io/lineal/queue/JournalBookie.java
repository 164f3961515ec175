package io.lineal.queue;

import io.lineal.queue.journal.EntryAddress;
import io.lineal.queue.journal.LedgerStore;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.BookieRequestHandler;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;
import org.jspecify.annotations.Nullable;

/** Serves BookKeeper's add, fence and read requests from a {@link LedgerStore}. */
final class JournalBookie extends MinimalBookie {
  private final LedgerStore store;
  private final Supplier<byte @Nullable []> siteMasterKey;

  /** {@code siteMasterKey} gives null while the queue has no incarnation. */
  JournalBookie(LedgerStore store, Supplier<byte @Nullable []> siteMasterKey) {
    this.store = store;
    this.siteMasterKey = siteMasterKey;
  }

  @Override
  public void addEntry(
      ByteBuf entry, boolean ackBeforeSync, WriteCallback callback, Object context, byte[] key)
      throws IOException, BookieException {
    storeEntry(entry, false, callback, context, key);
    // The I/O thread runs this after it has read every ready socket, so one sync covers them all.
    // A journal thread would cost two more wake-ups per entry (journal/cpu-placement.md).
    ((BookieRequestHandler) context).ctx().executor().execute(store::writeQueued);
  }

  @Override
  public void recoveryAddEntry(ByteBuf entry, WriteCallback callback, Object context, byte[] key)
      throws IOException, BookieException {
    storeEntry(entry, true, callback, context, key);
  }

  private void storeEntry(
      ByteBuf frame, boolean isRecovery, WriteCallback callback, Object context, byte[] key)
      throws IOException, BookieException {
    ByteBuf entry = copyAndRelease(frame);
    try {
      checkMasterKey(key);
      // An entry begins with its ledger and entry IDs.
      ByteBuffer payload = entry.nioBuffer().slice();
      EntryAddress address = new EntryAddress(payload.getLong(0), payload.getLong(Long.BYTES));
      CompletableFuture<@Nullable Void> durable =
          isRecovery ? store.addCopy(address, payload) : store.addUnlessFenced(address, payload);
      if (durable == null) {
        throw BookieException.create(BookieException.Code.LedgerFencedException);
      }
      entry.retain();
      var _ =
          durable.whenComplete(
              (_, error) -> {
                entry.release();
                sendReply(address, error == null, callback, context);
              });
    } finally {
      entry.release();
    }
  }

  /**
   * The caller passes ownership of {@code frame}, a slice of the connection's input buffer. Netty
   * discards no consumed bytes of that buffer while a slice is held, so under steady load it would
   * grow until direct memory runs out (journal/queue-input-buffer.md).
   */
  private static ByteBuf copyAndRelease(ByteBuf frame) {
    try {
      return frame.copy();
    } finally {
      frame.release();
    }
  }

  private static void sendReply(
      EntryAddress address, boolean stored, WriteCallback callback, Object context) {
    int code = stored ? BookieProtocol.EOK : BookieProtocol.EIO;
    callback.writeComplete(code, address.ledgerId(), address.entryId(), null, context);
    // In the V2 protocol the callback only buffers the response; sending it is the journal's job.
    if (context instanceof BookieRequestHandler handler) {
      handler.flushPendingResponse();
    }
  }

  /**
   * Blocks until the fence is durable. The server does not wait for the returned future before it
   * reports an entry as absent, and that report must not precede an add that is still queued.
   */
  @Override
  public CompletableFuture<Boolean> fenceLedger(long ledgerId, byte[] key) throws IOException {
    checkMasterKey(key);
    try {
      store.fence(ledgerId);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while fencing ledger " + ledgerId);
    }
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public ByteBuf readEntry(long ledgerId, long entryId) throws IOException {
    long resolvedEntryId =
        entryId == BookieProtocol.LAST_ADD_CONFIRMED ? store.getLastEntryId(ledgerId) : entryId;
    ByteBuffer payload =
        resolvedEntryId < 0 ? null : store.read(new EntryAddress(ledgerId, resolvedEntryId));
    if (payload == null) {
      throw new NoEntryException(ledgerId, entryId);
    }
    return Unpooled.wrappedBuffer(payload);
  }

  /** An I/O error, unlike "unauthorized", lets the client go on with the other bookies. */
  private void checkMasterKey(byte[] key) throws IOException {
    if (!Arrays.equals(key, siteMasterKey.get())) {
      throw new IOException("the request is for another incarnation of the queue");
    }
  }
}
