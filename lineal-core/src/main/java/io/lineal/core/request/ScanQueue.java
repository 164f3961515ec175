package io.lineal.core.request;

import io.lineal.core.partition.ExpiryClock;
import io.lineal.core.spi.RecordReader;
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
  private final ArrayDeque<Runnable> waitingScans = new ArrayDeque<>();
  private int runningCount;

  public ScanQueue(RecordReader store, ExpiryClock expiryClock) {
    this.store = store;
    this.expiryClock = expiryClock;
  }

  /** The caller bounds the number of scans that wait. */
  public void submitScan(
      ScanPosition from, int maxBytes, boolean hidesExpired, Consumer<ScanPage> onPage) {
    waitingScans.add(
        () ->
            store.scan(
                from,
                maxBytes,
                (_, _) -> true,
                page -> {
                  onPage.accept(hidesExpired ? hideExpired(page) : page);
                  runningCount--;
                  startScans();
                }));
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
