package io.lineal.queue;

import io.netty.buffer.ByteBuf;
import java.util.PrimitiveIterator;
import java.util.concurrent.CountDownLatch;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.bookie.ExitCode;
import org.apache.bookkeeper.bookie.LastAddConfirmedUpdateNotification;
import org.apache.bookkeeper.bookie.LedgerStorage;
import org.apache.bookkeeper.bookie.StateManager;
import org.apache.bookkeeper.common.util.Watcher;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;

/**
 * The life cycle of a bookie that serves only BookKeeper's V2 protocol. The refused methods belong
 * to the V3 protocol and to the administration tools, neither of which Lineal uses.
 */
abstract class MinimalBookie implements Bookie {
  private final CountDownLatch shutdown = new CountDownLatch(1);

  @Override
  public void start() {}

  @Override
  public void join() throws InterruptedException {
    shutdown.await();
  }

  @Override
  public boolean isRunning() {
    return shutdown.getCount() > 0;
  }

  @Override
  public int getExitCode() {
    return ExitCode.OK;
  }

  @Override
  public int shutdown() {
    shutdown.countDown();
    return getExitCode();
  }

  @Override
  public boolean isAvailableForHighPriorityWrites() {
    return true;
  }

  @Override
  public boolean isReadOnly() {
    return false;
  }

  @Override
  public void forceLedger(long ledgerId, WriteCallback callback, Object context) {
    throw createRefusal();
  }

  @Override
  public void setExplicitLac(ByteBuf entry, WriteCallback callback, Object context, byte[] key) {
    throw createRefusal();
  }

  @Override
  public ByteBuf getExplicitLac(long ledgerId) {
    throw createRefusal();
  }

  @Override
  public long getTotalDiskSpace() {
    throw createRefusal();
  }

  @Override
  public long getTotalFreeSpace() {
    throw createRefusal();
  }

  @Override
  public long readLastAddConfirmed(long ledgerId) {
    throw createRefusal();
  }

  @Override
  public PrimitiveIterator.OfLong getListOfEntriesOfLedger(long ledgerId) {
    throw createRefusal();
  }

  @Override
  public boolean waitForLastAddConfirmedUpdate(
      long ledgerId, long previous, Watcher<LastAddConfirmedUpdateNotification> watcher) {
    throw createRefusal();
  }

  @Override
  public void cancelWaitForLastAddConfirmedUpdate(
      long ledgerId, Watcher<LastAddConfirmedUpdateNotification> watcher) {
    throw createRefusal();
  }

  @Override
  public StateManager getStateManager() {
    throw createRefusal();
  }

  @Override
  public LedgerStorage getLedgerStorage() {
    throw createRefusal();
  }

  private static UnsupportedOperationException createRefusal() {
    return new UnsupportedOperationException("a queue node serves only BookKeeper's V2 protocol");
  }
}
