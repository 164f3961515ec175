package io.lineal.bench.verify;

/**
 * A key's master as of one version, which packs into a long.
 *
 * @param previousSite the master before the last known move
 * @param writerSite the site that wrote {@code version}, or {@link #UNKNOWN_SITE}
 * @param writerCount a lower bound on the consecutive writes from {@code writerSite}
 * @param contended M7: true if writes of different sites may have overlapped recently
 */
public record Mastership(
    int version, int site, int previousSite, int writerSite, int writerCount, boolean contended) {
  public static final int UNKNOWN_SITE = 0xff;

  private static final int MAX_WRITER_COUNT = 0x7f;
  private static final int CONTENDED_BIT = 0x80;

  public static Mastership unpack(long bits) {
    return new Mastership(
        (int) (bits >>> 32),
        (int) bits >>> 24,
        (int) bits >>> 16 & 0xff,
        (int) bits >>> 8 & 0xff,
        (int) bits & MAX_WRITER_COUNT,
        (bits & CONTENDED_BIT) != 0);
  }

  public long pack() {
    int sites =
        site << 24 | previousSite << 16 | writerSite << 8 | Math.min(writerCount, MAX_WRITER_COUNT);
    return (long) version << 32 | sites | (contended ? CONTENDED_BIT : 0);
  }

  public Mastership withContended(boolean isContended) {
    return new Mastership(version, site, previousSite, writerSite, writerCount, isContended);
  }

  /**
   * Returns the state after a later version, written at {@code newWriterSite}.
   *
   * @param sequential true if that site had the preceding version when the write was sent
   */
  public Mastership advanceTo(int newVersion, int newSite, int newWriterSite, boolean sequential) {
    boolean consecutive =
        newVersion == version + 1 && newWriterSite == writerSite && (sequential || !contended);
    return new Mastership(
        newVersion,
        newSite,
        newSite == site ? previousSite : site,
        newWriterSite,
        consecutive ? writerCount + 1 : 1,
        contended);
  }
}
