package io.lineal.store;

import java.util.Locale;

/**
 * The RocksDB options under comparison. Environment variables override the defaults, so that one
 * build can measure them all.
 *
 * @param blobAgeCutoff the oldest fraction of blob files, whose records a compaction relocates
 * @param readBatchSize the most keys of one multiGet; 1 uses get
 */
record RocksTuning(Layout layout, double blobAgeCutoff, int readBatchSize) {
  static final RocksTuning CURRENT =
      new RocksTuning(
          Layout.valueOf(getVariable("ROCKS_LAYOUT", "universal").toUpperCase(Locale.ROOT)),
          Double.parseDouble(getVariable("ROCKS_BLOB_AGE_CUTOFF", "0.25")),
          Integer.parseInt(getVariable("ROCKS_READ_BATCH_SIZE", "8")));

  enum Layout {
    LEVELED,
    UNIVERSAL,
    BLOB
  }

  long getMemtableBytes(long totalBytes) {
    return totalBytes / 10;
  }

  /** With blob files the block cache holds every key and its blob's address; else the indexes. */
  long getBlockCacheBytes(long totalBytes) {
    return layout == Layout.BLOB ? totalBytes / 5 : totalBytes / 20;
  }

  long getRecordCacheBytes(long totalBytes) {
    return totalBytes - getMemtableBytes(totalBytes) - getBlockCacheBytes(totalBytes);
  }

  private static String getVariable(String name, String defaultValue) {
    return System.getenv().getOrDefault(name, defaultValue);
  }
}
