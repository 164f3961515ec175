package io.lineal.core.request;

import io.lineal.core.health.RunClock;
import io.lineal.core.partition.ExpiryClock;
import io.lineal.core.spi.RecordReader;
import io.lineal.core.spi.Scheduler;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** O1: runs a few of the clients' scans at a time, since each holds a page of whole records. */
public final class ScanQueue {
  private static final int MAX_RUNNING_COUNT = 8;

  private final RecordReader store;
  private final ExpiryClock expiryClock;
  private final Scheduler scheduler;
  private final ArrayDeque<Runnable> waitingScans = new ArrayDeque<>();
  private int runningCount;

  public ScanQueue(RecordReader store, ExpiryClock expiryClock, Scheduler scheduler) {
    this.scheduler = scheduler;
    this.store = store;
    this.expiryClock = expiryClock;
  }

  /** The caller bounds the number of scans that wait. */
  public void submitScan(
      ScanPosition from, int maxBytes, boolean hidesExpired, Consumer<ScanPage> onPage) {
    waitingScans.add(
        () ->
            store.scan(
                from, maxBytes, (_, _) -> true, page -> finishScan(page, hidesExpired, onPage)));
    startScans();
  }

  /** E4: a page that has an expiry time waits until the clock can judge that. */
  private void finishScan(ScanPage page, boolean hidesExpired, Consumer<ScanPage> onPage) {
    if (hidesExpired
        && expiryClock.isAwaitingPeers()
        && page.entries().stream().anyMatch(entry -> RecordFormat.hasExpiry(entry.record(), 0))) {
      scheduler.schedule(RunClock.TICK_NANOS, () -> finishScan(page, hidesExpired, onPage));
      return;
    }
    onPage.accept(hidesExpired ? hideExpired(page) : page);
    runningCount--;
    startScans();
  }

  private ScanPage hideExpired(ScanPage page) {
    return new ScanPage(page.entries().stream().map(this::hideIfExpired).toList(), page.next());
  }

  private ScanPage.Entry hideIfExpired(ScanPage.Entry entry) {
    return expiryClock.isExpired(entry.record())
        ? new ScanPage.Entry(entry.key(), RecordFormat.createExpired(entry.record()))
        : entry;
  }

  private void startScans() {
    while (runningCount < MAX_RUNNING_COUNT && !waitingScans.isEmpty()) {
      runningCount++;
      waitingScans.removeFirst().run();
    }
  }
}
