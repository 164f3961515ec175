package io.lineal.net;

/**
 * The nanoseconds of a shard's CPU time that {@link FairScheduler} charges. They are estimates,
 * because most of a write's work follows its turn, and because a clock would also charge a client
 * for a preemption of the thread (journal/admission.md).
 */
public final class WorkCosts {
  /** Decoding a frame, and the lookup if it is a read. */
  public static final long FRAME_NANOS = 2000;

  /**
   * Ordering, appending, applying and pushing a write, and a standby's work for another, charged
   * six times. A pass then admits far fewer writes than it can apply, so a backlog stays in its
   * connection, and the passes that other clients wait for stay short.
   */
  private static final long WRITE_NANOS = 64_000;

  /** A write is copied, compressed, checksummed and sent several times. */
  private static final int WRITE_NANOS_PER_BYTE = 4;

  /** Parsing an HTTP request, and sending its response. */
  public static final long HTTP_REQUEST_NANOS = 12_000;

  /** Each key of a Redis command. */
  public static final long REDIS_KEY_NANOS = 3000;

  private static final int MAX_INTERACTIVE_BYTES = 16 << 10;
  private static final int BULK_NANOS_PER_BYTE = 4;

  private WorkCosts() {}

  /** Returns true if a request or reply of {@code byteCount} is charged as a bulk transfer. */
  public static boolean isBulkTransfer(long byteCount) {
    return byteCount > MAX_INTERACTIVE_BYTES;
  }

  /**
   * Returns the cost of the bytes of one request or reply. Those of a bulk transfer, such as a page
   * of a scan, are charged several times their cost, which ranks it below interactive requests.
   */
  public static long computeTransferNanos(long byteCount) {
    return byteCount / 4 + Math.max(byteCount - MAX_INTERACTIVE_BYTES, 0) * BULK_NANOS_PER_BYTE;
  }

  public static long computeWriteNanos(long byteCount) {
    return WRITE_NANOS + byteCount * WRITE_NANOS_PER_BYTE;
  }
}
