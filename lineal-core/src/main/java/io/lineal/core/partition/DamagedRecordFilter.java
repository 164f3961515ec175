package io.lineal.core.partition;

import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.util.List;
import java.util.function.Consumer;

/**
 * Hides the placeholders of damaged records from everything but the {@link Applier}. Such a key is
 * not cached, and a scan ends before it. A load or a scan that meets one completes after an attempt
 * at its repair, whatever the outcome, so that the caller can try again or give up.
 */
final class DamagedRecordFilter extends ForwardingStore {
  private final RecordRepairer repairer;

  DamagedRecordFilter(RecordStore store, RecordRepairer repairer) {
    super(store);
    this.repairer = repairer;
  }

  @Override
  public long find(Key key) {
    long handle = store.find(key);
    return repairer.isPlaceholder(handle) ? NOT_CACHED : handle;
  }

  @Override
  public void load(Key key, Runnable onCached) {
    store.load(
        key,
        () -> {
          if (repairer.hasSeenDamage() && repairer.isPlaceholder(store.find(key))) {
            repairer.awaitAttempt(key, onCached);
          } else {
            onCached.run();
          }
        });
  }

  @Override
  public void scan(
      ScanPosition from,
      long minAddress,
      int maxBytes,
      MutationFilter filter,
      Consumer<ScanPage> onPage) {
    store.scan(from, minAddress, maxBytes, filter, page -> handlePage(from, page, onPage));
  }

  private void handlePage(ScanPosition from, ScanPage page, Consumer<ScanPage> onPage) {
    List<ScanPage.Entry> intact =
        page.entries().stream().takeWhile(entry -> !isPlaceholder(entry)).toList();
    if (intact.size() == page.entries().size()) {
      onPage.accept(page);
      return;
    }
    page.entries().stream()
        .filter(DamagedRecordFilter::isPlaceholder)
        .forEach(entry -> repairer.handleDamage(entry.key()));
    ScanPosition next = intact.isEmpty() ? from : ScanPosition.after(intact.getLast().key());
    Runnable deliver = () -> onPage.accept(new ScanPage(intact, next));
    if (intact.isEmpty()) {
      repairer.awaitAttempt(page.entries().getFirst().key(), deliver);
    } else {
      deliver.run();
    }
  }

  private static boolean isPlaceholder(ScanPage.Entry entry) {
    return RecordFormat.isDamaged(entry.record(), 0);
  }
}
