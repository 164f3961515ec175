package io.lineal.backup;

import io.lineal.backup.RestoreNote.AppliedIncrement;
import io.lineal.client.BoundedFeed;
import io.lineal.client.ChangeBatch;
import io.lineal.client.ChangeEvent;
import io.lineal.client.ChangeFeed;
import io.lineal.client.FeedPosition;
import io.lineal.client.LinealClient;
import io.lineal.client.RefusedException;
import io.lineal.client.Write;
import io.lineal.core.format.RestorePhase;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Status;
import io.lineal.transfer.load.ClusterCursors;
import io.lineal.transfer.load.RestoreAdmin;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Inserts the records of a {@link RestorePoint} into an empty cluster of a later generation. They
 * take that generation's versions, so no version of the old cluster means anything in the new one.
 * The cluster refuses every other request until it is opened (W7). Until then, further passes can
 * apply later increments.
 */
public final class Restore {
  private static final Duration MAX_SITE_DELAY = Duration.ofSeconds(10);

  private static final Duration PART_POLL_INTERVAL = Duration.ofMillis(500);

  private final LinealClient client;
  private final RestoreAdmin admin;
  private final RestorePoint point;
  private final LongConsumer onProgress;
  private final Consumer<String> onWait;

  /** What one pass has written. */
  public record Result(String point, int generation, long recordCount, long tombstoneCount) {}

  /** {@code onProgress} receives the number of records and tombstones inserted so far. */
  public Restore(LinealClient client, RestorePoint point, LongConsumer onProgress) {
    this(client, point, onProgress, _ -> {});
  }

  /** {@code onWait} repeatedly receives what the restore waits for. */
  public Restore(
      LinealClient client, RestorePoint point, LongConsumer onProgress, Consumer<String> onWait) {
    this.client = client;
    this.admin = new RestoreAdmin(client.getAdmin());
    this.point = point;
    this.onProgress = onProgress;
    this.onWait = onWait;
  }

  /**
   * Writes nothing until the cluster and every checksum have been checked. Returns once every site
   * has the records.
   *
   * @param resume true to continue an interrupted pass, or a restore that was kept closed
   * @param keepClosed true if the cluster is to refuse other requests afterwards too
   */
  public Result restoreRecords(Path temporaryDirectory, boolean resume, boolean keepClosed)
      throws IOException, InterruptedException {
    return restoreRecords(temporaryDirectory, resume, keepClosed, /* partCount= */ 1);
  }

  /**
   * Loads a further part of a first pass. It waits until the first part has closed the cluster, and
   * leaves the note and the opening to that one.
   */
  public Result restorePart(Path temporaryDirectory, int partIndex, int partCount)
      throws IOException, InterruptedException {
    new ScratchDirectory(temporaryDirectory).close();
    point.verifyPart(partIndex, partCount);
    while (admin.fetchPhase().compareTo(RestorePhase.LOADING) < 0) {
      onWait.accept("waiting for part 1 to check and close the cluster");
      Thread.sleep(PART_POLL_INTERVAL);
    }
    if (admin.fetchPhase() != RestorePhase.LOADING) {
      throw new IOException(
          "the cluster's bulk load has ended or was never begun, so this part restored nothing; see the result of part 1");
    }
    RestorePass pass =
        new RestorePass(
            client,
            point,
            /* isClusterEmpty= */ true,
            admin.fetchInactiveSites(),
            onProgress,
            onWait);
    pass.loadRecords(temporaryDirectory, partIndex, partCount);
    return new Result(
        point.describePoint(),
        admin.fetchGeneration(),
        pass.getRecordCount(),
        pass.getTombstoneCount());
  }

  /** If the pass is a bulk load, it takes the first of {@code partCount} parts. */
  public Result restoreRecords(
      Path temporaryDirectory, boolean resume, boolean keepClosed, int partCount)
      throws IOException, InterruptedException {
    if (keepClosed && point.hasTime()) {
      throw new IllegalArgumentException(
          "--keep-closed excludes --time, which only the last pass can have");
    }
    if (keepClosed && point.isDivided()) {
      throw new IllegalArgumentException("--keep-closed needs a backup that is not divided");
    }
    // Fails before the cluster is closed if the directory is unusable.
    new ScratchDirectory(temporaryDirectory).close();
    int generation = admin.fetchGeneration();
    try (FileChannel _ = point.getDirectory().acquireRestoreLock(generation)) {
      RestoreNote note =
          new RestoreNote(
              point.getDirectory().getRestoreFile(generation), generation, client.awaitClusterId());
      RestorePhase phase = admin.fetchPhase();
      if (!isWritten(note, phase)) {
        admin.checkUndrained();
      }
      // An attempt that has not closed the cluster has left nothing to continue.
      boolean isFirstPass = !resume || (phase == RestorePhase.NONE && note.isUnfinished());
      Optional<String> obstacle =
          partCount > 1 && phase == RestorePhase.NONE ? admin.findLoadObstacle() : Optional.empty();
      if (obstacle.isPresent()) {
        throw new IOException(
            "the cluster takes no bulk load, because %s; restore without --part"
                .formatted(obstacle.get()));
      }
      RestorePoint remainder = isFirstPass ? startRestore(note, phase) : resumeRestore(note, phase);
      RestorePass pass =
          new RestorePass(
              client, remainder, isFirstPass, admin.fetchInactiveSites(), onProgress, onWait);
      boolean isWritten = isWritten(note, phase);
      if (!isWritten && note.isLoading()) {
        pass.loadRecords(temporaryDirectory, /* partIndex= */ 0, partCount);
      } else if (!isWritten) {
        runPass(pass, temporaryDirectory);
      }
      if (keepClosed && !isWritten) {
        note.recordApplied(point);
      } else {
        note.recordOpening();
        admin.finishRestore();
        note.recordEnd();
      }
      return new Result(
          point.describePoint(), generation, pass.getRecordCount(), pass.getTombstoneCount());
    }
  }

  /** Returns true if only the opening is left. Clients may have changed records meanwhile. */
  private static boolean isWritten(RestoreNote note, RestorePhase phase) {
    return note.isOpening() || phase == RestorePhase.FINISHED;
  }

  private void runPass(RestorePass pass, Path temporaryDirectory)
      throws IOException, InterruptedException {
    ClusterCursors start = admin.fetchEnds();
    pass.writeRecords(temporaryDirectory);
    admin.awaitReplication(admin.fetchEnds(), sites -> onWait.accept(describeWait(sites)));
    if (admin.fetchEnds().hasLostSiteSince(start)) {
      throw new IOException(
          "a site was lost during the restore, perhaps with restored records; write them again with --resume");
    }
  }

  /** The connected site is the one that is behind if no other is. */
  private String describeWait(List<Integer> sites) {
    List<Integer> awaitedSites = sites.isEmpty() ? List.of(client.getSite()) : sites;
    return "waiting for the records to reach "
        + String.join(", ", awaitedSites.stream().map(client::getSiteName).toList());
  }

  private RestorePoint startRestore(RestoreNote note, RestorePhase phase)
      throws IOException, InterruptedException {
    if (phase.isClosed()) {
      throw new IOException(
          "a restore into the cluster has not finished; continue it with --resume, or restore into a new cluster");
    }
    checkRights();
    checkEmpty();
    if (phase == RestorePhase.FINISHED) {
      throw new IOException("a backup has been restored into the cluster; restore into a new one");
    }
    UsedGenerations.checkUnused(point, note);
    point.verifyChecksums();
    // The checksums can take hours, in which the cluster was open.
    note.recordClosing(point, checkEmpty());
    try {
      // Of two restores from neighboring directories, at least one now sees the other's note.
      UsedGenerations.checkUnused(point, note);
    } catch (IOException e) {
      Files.delete(note.getFile());
      throw e;
    }
    closeCluster(note);
    return point;
  }

  /** Returns the part of the point that the cluster may lack. */
  private RestorePoint resumeRestore(RestoreNote note, RestorePhase phase)
      throws IOException, InterruptedException {
    note.checkResumable(point);
    if (note.isRefused()) {
      throw reopenCluster();
    }
    boolean isWritten = isWritten(note, phase);
    if (isWritten && !note.isOpening() && !note.isFromOlderRelease()) {
      throw new IOException("cannot resume: another restore has opened the cluster");
    }
    if (!isWritten) {
      closeCluster(note);
    }
    Optional<AppliedIncrement> applied = note.findAppliedIncrement();
    RestorePoint remainder = point;
    if (applied.isPresent()) {
      remainder = findRemainder(applied.get(), /* isClusterOpen= */ isWritten);
      if (isWritten && !note.isPassInterrupted() && !remainder.isEmpty()) {
        throw new IOException(
            "cannot resume: the cluster was opened at increment " + applied.get().number());
      }
    }
    if (!isWritten) {
      remainder.verifyChecksums();
    }
    if (!note.isPassInterrupted()) {
      note.recordNextPass(point);
    } else if (!isWritten && !note.isLoading()) {
      // A write of the interrupted pass could otherwise commit after one of a later pass.
      Thread.sleep(Limits.MAX_TIMEOUT);
    }
    return remainder;
  }

  private RestorePoint findRemainder(AppliedIncrement applied, boolean isClusterOpen)
      throws IOException {
    RestorePoint remainder = point.skipIncrements(applied.number());
    String digest = applied.positionDigest();
    if (digest == null) {
      // An older note does not show whether the number still names the same increment.
      return isClusterOpen ? remainder : point;
    }
    Increment increment = point.getIncrement(applied.number());
    if (!increment.computePositionDigest().equals(digest)) {
      throw new IOException(
          "cannot resume: %s is not the increment of that number that the cluster has; restore into a new cluster"
              .formatted(increment.directory()));
    }
    return remainder;
  }

  /** Closes every site, and reopens them if a client has written since they were found empty. */
  private void closeCluster(RestoreNote note) throws IOException, InterruptedException {
    Optional<ClusterCursors> emptyCursors = note.findEmptyCursors();
    if (emptyCursors.isPresent()) {
      admin.closeCluster();
      ClusterCursors ends = admin.fetchEnds();
      // While the phase is CLOSING, no mutation up to those ends is a restore's.
      RestoreAdmin.checkNotPassed(admin.fetchPhase(), RestorePhase.CLOSING);
      if (!ends.isCoveredBy(emptyCursors.get())) {
        note.recordRefusal();
        throw reopenCluster();
      }
      note.recordClosed();
    }
    if (!note.isLoading()
        && admin.fetchPhase() == RestorePhase.CLOSING
        && admin.findLoadObstacle().isEmpty()) {
      note.recordLoading();
    }
    if (!note.isLoading()) {
      admin.startRestore();
    }
  }

  /** A rebuild raises its site's cursor, which hides whether a client has written there. */
  private IOException reopenCluster() throws IOException, InterruptedException {
    RestorePhase phase = admin.fetchPhase();
    if (phase == RestorePhase.LOADING || phase == RestorePhase.STARTED) {
      RestoreAdmin.checkNotPassed(phase, RestorePhase.CLOSING);
    }
    admin.finishRestore();
    return new IOException(
        "a client wrote to the cluster before it was closed, or a site was lost, so nothing was restored, and it is open again; restore into a new cluster");
  }

  /** Sends a restore's write that changes nothing. An open cluster checks it, and refuses it. */
  private void checkRights() {
    try {
      client.write(
          Key.of("restore"),
          Write.update(Map.of()).ifRestoringChanges().withMasterSite(client.getSite()));
    } catch (RefusedException e) {
      if (e.getStatus() != Status.INVALID) {
        throw e;
      }
    }
  }

  /** Returns cursors that cover every write before the call, and at which no record was present. */
  private ClusterCursors checkEmpty() throws IOException, InterruptedException {
    BoundedFeed feed =
        BoundedFeed.open(ChangeFeed.open(client, FeedPosition.createEmpty(client)), MAX_SITE_DELAY);
    ChangePage[] lastPages = new ChangePage[client.getAdmin().getPartitionCount()];
    for (ChangeBatch batch = feed.nextBatch(); batch != null; batch = feed.nextBatch()) {
      if (batch.page().entries().stream()
          .anyMatch(entry -> new ChangeEvent(entry).getType() != ChangeEvent.Type.DELETE)) {
        throw new IOException("the cluster has records; restore into a new one");
      }
      lastPages[batch.partition()] = batch.page();
    }
    if (!feed.listMissingSites().isEmpty()) {
      throw new IOException(
          "cannot tell whether the cluster is empty, because these sites are unreachable or lagging: "
              + String.join(
                  ", ", feed.listMissingSites().stream().map(client::getSiteName).toList()));
    }
    return ClusterCursors.fromPages(List.of(lastPages));
  }
}
