package io.lineal.verify;

import io.lineal.protocol.Key;
import io.lineal.protocol.RecordDigest;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One replica of one partition. Each result fails if the replica is not readable. */
public interface Replica {
  String getName();

  int getSite();

  /** Returns, for each origin site, the highest sequence that the replica has applied. */
  CompletableFuture<List<Long>> fetchCursor();

  /** Returns a page whose entries hold encoded {@link RecordDigest}s. */
  CompletableFuture<ScanPage> scanDigests(ScanPosition position);

  CompletableFuture<RecordDigest> fetchDigest(Key key);
}
