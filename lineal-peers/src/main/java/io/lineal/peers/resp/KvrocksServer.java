package io.lineal.peers.resp;

import java.util.List;

/** Apache Kvrocks, which stores its data in RocksDB. */
public final class KvrocksServer implements RespServer {
  /** A read from disk blocks its worker, and each connection belongs to one worker. */
  private static final int WORKER_COUNT = 16;

  @Override
  public List<String> createCommand(Role role) {
    return List.of(
        "kvrocks",
        "--dir",
        ".",
        "--workers",
        Integer.toString(WORKER_COUNT),
        "--lua-strict-key-accessing",
        "yes",
        "--replication-group-sync",
        "yes",
        "--rocksdb.write_options.sync",
        role == Role.PRIMARY ? "no" : "yes",
        "--rocksdb.block_cache_type",
        "hcc",
        "--rocksdb.block_size",
        "4096",
        "--rocksdb.compression",
        "lz4",
        "--rocksdb.enable_blob_files",
        "yes",
        "--rocksdb.min_blob_size",
        "512",
        "--enable-blob-cache",
        "yes",
        "--rocksdb.wal_size_limit_mb",
        "512");
  }

  @Override
  public List<String> getWaitCommand() {
    return List.of("WAIT", "1");
  }

  @Override
  public int getReadConnectionCount() {
    return 2 * WORKER_COUNT;
  }

  @Override
  public boolean hasPartialWrites() {
    return false;
  }
}
