package io.lineal.core.request;

import io.lineal.core.partition.PartitionState;
import io.lineal.core.partition.Records;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.spi.RecordReader;
import io.lineal.core.spi.Responder;
import io.lineal.protocol.MutableRead;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.RecordFormat;

/**
 * Answers a read from the cache, at a leader or a standby, with one lookup and one copy. For a
 * present record it allocates nothing. The caller has done whatever the read's level waits for.
 */
final class CacheReader {
  private final Records records;
  private final PartitionState state;
  private final ReplicaView replica;

  enum Outcome {
    ANSWERED,
    NOT_CACHED,

    /** The cached record cannot be the answer, or not at once. */
    DECLINED
  }

  CacheReader(ReplicaView replica) {
    this.replica = replica;
    this.records = replica.records();
    this.state = replica.state();
  }

  Outcome answerRead(MutableRead read, Responder responder) {
    long handle = records.findCachedPresent(read);
    if (handle == RecordReader.NOT_CACHED) {
      handle = replica.findRecord(read.createKey());
    }
    if (handle == RecordReader.NOT_CACHED) {
      return Outcome.NOT_CACHED;
    }
    if (!hasMinVersion(read, handle)
        || needsPacing(read, handle)
        || records.isExpiryUndecided(handle)) {
      return Outcome.DECLINED;
    }
    if (read.getLevel() != ReadLevel.LATEST) {
      records.respondHidingExpired(handle, read.getRequestId(), responder);
    } else if (isMaster(read, handle) && !records.isExpired(handle)) {
      records.respond(handle, read.getRequestId(), responder);
    } else {
      return Outcome.DECLINED;
    }
    return Outcome.ANSWERED;
  }

  private boolean hasMinVersion(MutableRead read, long handle) {
    if (read.getMinVersion() == 0) {
      return true;
    }
    long version =
        Records.isAbsent(handle)
            ? state.findCoveredVersion(read.createKey(), handle)
            : records.getVersion(handle);
    return version >= read.getMinVersion();
  }

  /** An {@code ANY} read is answered on arrival, so its connection's back pressure paces it. */
  private boolean needsPacing(MutableRead read, long handle) {
    return read.getLevel() != ReadLevel.ANY
        && records.getLength(handle) > RecordReplier.MAX_UNPACED_BYTES;
  }

  private boolean isMaster(MutableRead read, long handle) {
    byte[] header = records.peekHeader(handle);
    return RecordFormat.getVersion(header, 0) == 0
        ? state.isMaster(read.createKey(), header)
        : state.isMasterOfRecord(header);
  }
}
