package io.lineal.core.log;

/** Limits the writes, imports and copies that a leader has added to its log and not applied. */
final class AppendBudget {
  // X6: imports have this share of the pipeline, so neither they nor client writes starve.
  private static final int MAX_PENDING_IMPORT_BYTES = 1 << 20;

  // X7: catch-up work leaves a part of that share to live imports.
  private static final int MAX_PENDING_CATCH_UP_BYTES = MAX_PENDING_IMPORT_BYTES * 3 / 4;

  /** The ratio of a log at five equally busy sites. */
  private static final int IMPORTS_PER_WRITE = 4;

  private static final int MAX_COPY_CREDIT_BYTES = 256 << 10;

  private final long maxCopyBytes;
  private final ImportLimit liveLimit = ImportLimit.forLiveImports(MAX_PENDING_IMPORT_BYTES);
  private final ImportLimit catchUpLimit = ImportLimit.forCatchUp(MAX_PENDING_CATCH_UP_BYTES);
  private long addedBytes;
  private long writeAllowanceBytes = Long.MAX_VALUE;
  private long importAllowanceBytes = Long.MAX_VALUE;
  private long allowedAddedBytes = Long.MAX_VALUE;

  /** S6: the size of the record copies that may be added beyond {@link #allowedAddedBytes}. */
  private long copyCreditBytes;

  private long pendingImportBytes;
  private long pendingWriteBytes;
  private long appliedImportBytes;

  AppendBudget(long maxCopyBytes) {
    this.maxCopyBytes = maxCopyBytes;
    this.copyCreditBytes = getMaxCopyCreditBytes();
  }

  boolean hasWriteCapacity() {
    return writeAllowanceBytes > 0;
  }

  boolean hasImportCapacity() {
    // Where this site's writes are what delays the log, those of the other sites keep their share.
    long limitBytes =
        Math.clamp(
            IMPORTS_PER_WRITE * pendingWriteBytes, liveLimit.getBytes(), MAX_PENDING_IMPORT_BYTES);
    return pendingImportBytes < limitBytes && importAllowanceBytes > 0;
  }

  int getCatchUpCapacityBytes() {
    return importAllowanceBytes > 0
        ? (int) Math.max(catchUpLimit.getBytes() - pendingImportBytes, 0)
        : 0;
  }

  /**
   * S6: returns true if a record copy of {@code byteCount} may be added. A replay exceeds each
   * allowance by up to one batch, so the allowance is often negative during a catch-up. The copy
   * then uses {@link #copyCreditBytes}, because a dropped one costs its request another round trip.
   */
  boolean tryAdmitRecordCopy(int byteCount) {
    if (pendingImportBytes >= MAX_PENDING_IMPORT_BYTES + maxCopyBytes) {
      return false;
    }
    if (hasWriteCapacity()) {
      return true;
    }
    if (copyCreditBytes <= 0) {
      return false;
    }
    copyCreditBytes -= byteCount;
    return true;
  }

  private long getMaxCopyCreditBytes() {
    return Math.min(MAX_COPY_CREDIT_BYTES, maxCopyBytes);
  }

  /** Returns the size of all changes that have been added. */
  long getAddedBytes() {
    return addedBytes;
  }

  long getAppliedImportBytes() {
    return appliedImportBytes;
  }

  /**
   * O3: limits {@link #getAddedBytes} to {@code allowedBytes}. Writes and imports get half of the
   * remainder each, so that neither starves. The credit of record copies grows by only half of the
   * limit's increase, so a negative remainder still shrinks.
   */
  void setAllowedBytes(long allowedBytes) {
    long increaseBytes = Math.max(allowedBytes - allowedAddedBytes, 0);
    copyCreditBytes = Math.min(copyCreditBytes + increaseBytes / 2, getMaxCopyCreditBytes());
    allowedAddedBytes = allowedBytes;
    long byteCount = allowedBytes - addedBytes;
    writeAllowanceBytes = byteCount / 2;
    importAllowanceBytes = byteCount / 2;
  }

  void addWriteBytes(int byteCount) {
    addedBytes += byteCount;
    pendingWriteBytes += byteCount;
    writeAllowanceBytes -= byteCount;
  }

  void addImportBytes(int byteCount) {
    addedBytes += byteCount;
    pendingImportBytes += byteCount;
    importAllowanceBytes -= byteCount;
  }

  /**
   * Releases the bytes of an applied entry. {@code waitNanos} is the time since its commit, or half
   * of that since its append, so that imports also yield to a saturated disk, though after writes.
   */
  void releaseEntry(int writeBytes, int importBytes, long waitNanos) {
    pendingWriteBytes -= writeBytes;

    liveLimit.recordEntry(importBytes, pendingImportBytes, waitNanos);
    catchUpLimit.recordEntry(importBytes, pendingImportBytes, waitNanos);
    pendingImportBytes -= importBytes;
    appliedImportBytes += importBytes;
  }
}
