package io.lineal.bench;

import io.lineal.bench.driver.Driver;
import io.lineal.bench.workload.KeySpace;
import io.lineal.bench.workload.RecordCodec;
import io.lineal.bench.workload.Share;
import io.lineal.bench.workload.UserHomes;
import io.lineal.bench.workload.Workload;
import io.lineal.client.LinealClient;
import io.lineal.core.format.LoadPart;
import io.lineal.core.format.RestorePhase;
import io.lineal.transfer.load.BulkLoad;
import io.lineal.transfer.load.LoadListener;
import io.lineal.transfer.load.RowSource;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One generator's part of the bulk load of a new cluster. It has a range of the users, not those of
 * its own partitions, so that it keeps all shards of the cluster busy.
 */
final class ShareLoad implements LoadListener {
  private static final long PROGRESS_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  private final Driver driver;
  private final Workload workload;
  private final UserHomes homes;
  private final Consumer<String> progress;
  private final int firstUser;
  private final int endUser;
  private final long startNanos = System.nanoTime();
  private long progressNanos = startNanos;
  private long storedCount;

  ShareLoad(Driver driver, Workload workload, UserHomes homes, Consumer<String> progress) {
    this.driver = driver;
    this.workload = workload;
    this.homes = homes;
    this.progress = progress;
    Share share = driver.getShare();
    firstUser = (int) ((long) workload.recordCount() * (share.number() - 1) / share.count());
    endUser = (int) ((long) workload.recordCount() * share.number() / share.count());
  }

  /** Does nothing unless the cluster was never written. Returns once all shares are loaded. */
  void loadIfNew(Runnable onStart) throws IOException, InterruptedException {
    LinealClient client = driver.findLoadClient().orElse(null);
    if (client == null) {
      return;
    }
    String input =
        List.of(
                workload.recordCount(),
                workload.record(),
                workload.sites().weights(),
                IntStream.range(0, driver.getSiteCount()).map(driver::toSiteId).boxed().toList())
            .toString();
    Share share = driver.getShare();
    LoadPart part =
        new LoadPart(
            share.number() - 1, share.count(), BulkLoad.computeId(input), /* inputId= */ 0);
    BulkLoad load = new BulkLoad(client, part, this);
    if (load.tryCloseCluster().isEmpty()) {
      onStart.run();
      load.loadRows(this::readRows, RestorePhase.FINISHED);
      progress.accept(describeProgress());
    }
  }

  private void readRows(RowSource.Sink sink) throws IOException {
    KeySpace keySpace = new KeySpace(workload.record());
    RecordCodec codec = new RecordCodec(workload.record());
    int[] writeIds = new int[workload.record().fieldCount()];
    Arrays.fill(writeIds, RecordCodec.LOAD_WRITE_ID);
    for (int user = firstUser; user < endUser; user++) {
      int masterSite = driver.toSiteId(homes.getInitialHome(user));
      byte[] record = codec.encodeRecord(user, /* version= */ 0, masterSite, writeIds);
      sink.addRow(keySpace.createKey(user), record, user);
    }
  }

  @Override
  public void onRowsStored(int rowCount) {
    storedCount += rowCount;
    if (isProgressDue()) {
      progress.accept(describeProgress());
    }
  }

  @Override
  public void onWait(String description) {
    if (isProgressDue()) {
      progress.accept("The load: " + description);
    }
  }

  private boolean isProgressDue() {
    boolean isDue = System.nanoTime() - progressNanos >= PROGRESS_INTERVAL_NANOS;
    progressNanos = isDue ? System.nanoTime() : progressNanos;
    return isDue;
  }

  private String describeProgress() {
    return String.format(
        Locale.ROOT,
        "Loaded %,d of %,d records in %.1f s",
        storedCount,
        endUser - firstUser,
        (System.nanoTime() - startNanos) / 1e9);
  }
}
