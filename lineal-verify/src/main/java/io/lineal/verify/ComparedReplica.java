package io.lineal.verify;

import io.lineal.protocol.Key;
import io.lineal.protocol.RecordDigest;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import io.lineal.status.DigestProgress;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One replica of one partition. Each result fails if the replica is not readable. */
public interface ComparedReplica {
  String getName();

  int getSite();

  /**
   * Two sequences for each origin site.
   *
   * @param cursor the highest that the replica has applied
   * @param purgeHorizon the highest whose tombstone it may have purged
   */
  record Progress(List<Long> cursor, List<Long> purgeHorizon) {}

  CompletableFuture<Progress> fetchProgress();

  /** Returns a page whose entries hold encoded {@link RecordDigest}s. */
  CompletableFuture<ScanPage> scanDigests(ScanPosition position);

  CompletableFuture<RecordDigest> fetchDigest(Key key);

  /** Starts or continues the computation {@code id} of the replica's slot digests. */
  CompletableFuture<DigestProgress> continueSlotDigests(String id, String prefix, int maxKeyCount);
}
