package io.lineal.bench.verify;

/**
 * A key's master as of one version, which packs into a long.
 *
 * @param previousSite the master before the last known move
 * @param writerSite the site that wrote {@code version}, or {@link #UNKNOWN_SITE}
 * @param writerCount a lower bound on the consecutive writes from {@code writerSite}
 */
public record Mastership(int version, int site, int previousSite, int writerSite, int writerCount) {
  public static final int UNKNOWN_SITE = 0xff;

  public static Mastership unpack(long bits) {
    return new Mastership(
        (int) (bits >>> 32),
        (int) bits >>> 24,
        (int) bits >>> 16 & 0xff,
        (int) bits >>> 8 & 0xff,
        (int) bits & 0xff);
  }

  public long pack() {
    int sites = site << 24 | previousSite << 16 | writerSite << 8 | Math.min(writerCount, 0xff);
    return (long) version << 32 | sites;
  }

  /** Returns the state after a later version, written at {@code newWriterSite}. */
  public Mastership advanceTo(int newVersion, int newSite, int newWriterSite) {
    boolean consecutive = newVersion == version + 1 && newWriterSite == writerSite;
    return new Mastership(
        newVersion,
        newSite,
        newSite == site ? previousSite : site,
        newWriterSite,
        consecutive ? writerCount + 1 : 1);
  }
}
