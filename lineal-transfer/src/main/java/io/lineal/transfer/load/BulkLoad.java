package io.lineal.transfer.load;

import com.dynatrace.hash4j.hashing.Hashing;
import io.lineal.client.LinealClient;
import io.lineal.core.format.LoadBatch;
import io.lineal.core.format.LoadPart;
import io.lineal.core.format.LoadResult;
import io.lineal.core.format.RestorePhase;
import io.lineal.core.format.RowRanges;
import io.lineal.protocol.Generations;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Runs one part of a bulk load (L1 to L6). It keeps no state: it asks the cluster which rows every
 * replica has synced, and sends the others, until none is missing. Running it again resumes it.
 */
public final class BulkLoad {
  private static final Duration OTHER_PARTS_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration END_POLL_INTERVAL = Duration.ofMillis(100);

  private final LinealClient client;
  private final RestoreAdmin admin;
  private final LoadPart inputPart;
  private final LoadListener listener;

  public BulkLoad(LinealClient client, LoadPart part, LoadListener listener) {
    this.client = client;
    this.admin = new RestoreAdmin(client.getAdmin());
    this.inputPart = part;
    this.listener = listener;
  }

  /** L3: {@code description} must differ whenever what the ID stands for may. */
  public static long computeId(String description) {
    return Hashing.komihash5_0().hashCharsToLong(description);
  }

  /**
   * Closes a cluster that was never written, unless a part of the load has done so. Returns why the
   * cluster takes no bulk load, if it does not. It is then open, or closed for a restore.
   */
  public Optional<String> tryCloseCluster() throws IOException, InterruptedException {
    List<RestorePhase> phases = admin.fetchPhases();
    if (phases.contains(RestorePhase.LOADING)) {
      return Optional.empty();
    }
    if (Collections.max(phases).compareTo(RestorePhase.LOADING) > 0) {
      return Optional.of("it has had a bulk load or a restore");
    }
    if (phases.stream().allMatch(RestorePhase.NONE::equals)) {
      Optional<String> obstacle = admin.findLoadObstacle();
      if (obstacle.isPresent()) {
        return obstacle;
      }
    }
    admin.reachPhase(RestorePhase.CLOSING);
    // Until the load starts, every mutation is a client's.
    Optional<String> obstacle = admin.findLoadObstacle();
    if (obstacle.isPresent() && admin.fetchPhase() == RestorePhase.CLOSING) {
      admin.finishRestore();
    }
    return obstacle;
  }

  /**
   * Loads the rows into the closed cluster. Returns once every replica has synced the rows of all
   * parts, and every site has logged {@code nextPhase}.
   */
  public void loadRows(RowSource source, RestorePhase nextPhase)
      throws IOException, InterruptedException {
    admin.reachPhase(RestorePhase.LOADING);
    long version = Generations.getVersionBase(admin.fetchGeneration()) + 1;
    int origin = admin.fetchLowestSite();
    // The origin is part of each row, and changes if a site with a lower ID is added.
    LoadPart part =
        new LoadPart(
            inputPart.index(), inputPart.count(), inputPart.loadId() + origin, inputPart.inputId());
    BatchWindow window = new BatchWindow(client, listener);
    boolean endsLoad = false;
    while (true) {
      List<RowRanges> synced = fetchSyncedRows(window, LoadBatch.createQuery(part, endsLoad));
      List<RowRanges> missing =
          synced.stream().map(rows -> rows.findMissing(part.getRange())).toList();
      boolean wasEnding = endsLoad;
      endsLoad = synced.stream().allMatch(RowRanges::isAll);
      if (!missing.stream().allMatch(RowRanges::isEmpty)) {
        LoadPass pass = new LoadPass(part, version, origin, missing, window, listener);
        source.readRows(pass);
        pass.finishPass();
      } else if (!endsLoad) {
        listener.onWait("waiting for the rows of part " + listMissingParts(synced));
        Thread.sleep(OTHER_PARTS_POLL_INTERVAL);
      } else if (wasEnding) {
        if (admin.tryReachPhase(nextPhase)) {
          return;
        }
        listener.onWait("waiting for every site to log the end of the load");
        Thread.sleep(END_POLL_INTERVAL);
      }
    }
  }

  /** Returns, by partition, the rows that every replica has synced. */
  private List<RowRanges> fetchSyncedRows(BatchWindow window, LoadBatch query) throws IOException {
    RowRanges[] synced = new RowRanges[client.getAdmin().getPartitionCount()];
    for (int index = 0; index < synced.length; index++) {
      int partition = index;
      window.submitBatch(
          partition,
          query,
          result ->
              synced[partition] =
                  result.outcome() == LoadResult.Outcome.ENDED ? RowRanges.ALL : result.synced());
    }
    window.awaitAll();
    return Arrays.asList(synced);
  }

  /** Returns the parts' numbers, which start at 1. */
  private String listMissingParts(List<RowRanges> synced) {
    RowRanges common = synced.stream().reduce(RowRanges.ALL, RowRanges::intersect);
    return String.join(
        ", ",
        IntStream.range(0, inputPart.count())
            .filter(index -> !common.covers(LoadPart.computeRange(index, inputPart.count())))
            .mapToObj(index -> Integer.toString(index + 1))
            .toList());
  }
}
