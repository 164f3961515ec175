package io.lineal.bench.workload;

import java.util.Arrays;

/**
 * One generator thread's part of the schedule.
 *
 * <p>Request {@code n} of the whole run is due at {@code n / rate}, and its type and user are a
 * hash of {@code n}. A thread evaluates every {@code stride}-th request and keeps those that are
 * sent at its site. The sites' loads thus follow the hot keys and the relocations exactly, with no
 * hand-off between threads.
 */
public final class RequestStream {
  private static final OperationType[] TYPES = OperationType.values();
  private static final long UNSIGNED_INT_MASK = 0xffffffffL;

  private final Workload workload;
  private final UserHomes homes;
  private final int site;
  private final int stride;
  private final int siteCount;
  private final long seed;
  private final double nanosPerRequest;
  private final long requestsPerShift;
  private final long missingThreshold;
  private final AliasTable types;
  private final ZipfSampler[] samplersByType = new ZipfSampler[TYPES.length];
  private final long[] remoteThresholdsByType = new long[TYPES.length];

  private Ranking ranking;
  private long nextShiftNumber;
  private long number;
  private long random;
  private int typeIndex;
  private int user;

  /** Creates stream {@code index} of the {@code stride} streams of {@code site}. */
  public RequestStream(
      Workload workload, double rate, UserHomes homes, int site, int index, int stride) {
    this.workload = workload;
    this.homes = homes;
    this.site = site;
    this.stride = stride;
    siteCount = workload.getSiteCount();
    seed = Hashes.computeHash(workload.seed(), 0);
    nanosPerRequest = 1e9 / rate;
    Workload.Keys keys = workload.keys();
    requestsPerShift =
        keys.hotSetShiftSeconds() == 0
            ? Long.MAX_VALUE
            : (long) Math.ceil(keys.hotSetShiftSeconds() * rate);
    missingThreshold = toThreshold(keys.missingFraction());
    types = new AliasTable(Arrays.stream(TYPES).map(workload::getShare).toList());
    ZipfSampler reads = new ZipfSampler(workload.recordCount(), keys.zipfExponent());
    ZipfSampler writes = new ZipfSampler(workload.recordCount(), keys.writeZipfExponent());
    Arrays.setAll(samplersByType, type -> TYPES[type].isWrite() ? writes : reads);
    Arrays.setAll(remoteThresholdsByType, type -> toThreshold(getRemoteFraction(TYPES[type])));
    ranking = new Ranking(workload, 0);
    nextShiftNumber = requestsPerShift;
    number = (long) index - stride;
  }

  /** Returns the share of all requests that {@code site} sends if the hottest user lives there. */
  public static double estimateSiteShare(Workload workload, int site) {
    double topShare =
        new ZipfSampler(workload.recordCount(), workload.keys().zipfExponent()).getTopProbability();
    double weight = Math.max(workload.sites().weights().get(site), 0.5 / workload.getSiteCount());
    return topShare + (1 - topShare) * weight;
  }

  /** Advances to the next request that is due before {@code elapsedNanos}, if there is one. */
  public boolean advance(long elapsedNanos) {
    long endNumber = (long) Math.ceil(elapsedNanos / nanosPerRequest);
    while (number + stride < endNumber) {
      number += stride;
      if (number >= nextShiftNumber) {
        long shiftCount = number / requestsPerShift;
        ranking = new Ranking(workload, shiftCount);
        nextShiftNumber = (shiftCount + 1) * requestsPerShift;
      }
      random = Hashes.computeHash(seed, number);
      typeIndex = types.drawIndex(random);
      user = drawUser(0);
      if (drawSite() == site) {
        return true;
      }
    }
    return false;
  }

  /** Returns when the current request is due, in nanoseconds since the start of the warm-up. */
  public long getScheduledNanos() {
    return (long) (number * nanosPerRequest);
  }

  public OperationType getType() {
    return TYPES[typeIndex];
  }

  public int getUser() {
    return user;
  }

  /** Returns the {@link KeySpace} ID of key {@code position} of the current read. */
  public long drawReadKeyId(int position) {
    long missingRandom = Hashes.computeHash(~random, position);
    if (missingRandom >>> 32 < missingThreshold) {
      return KeySpace.FIRST_MISSING_ID + (missingRandom & UNSIGNED_INT_MASK);
    }
    return position == 0 ? user : drawUser(position);
  }

  private int drawUser(int position) {
    return ranking.getUser(
        samplersByType[typeIndex].drawRank(Hashes.computeHash(random, position)));
  }

  private int drawSite() {
    int home = homes.getHome(user);
    if ((random & UNSIGNED_INT_MASK) >= remoteThresholdsByType[typeIndex]) {
      return home;
    }
    // The lowest 16 bits are nearly independent of the comparison above.
    int otherSite = Hashes.scaleToBound(random << 16, siteCount - 1);
    return otherSite + ((home - 1 - otherSite) >>> 31);
  }

  private double getRemoteFraction(OperationType type) {
    if (siteCount == 1) {
      return 0;
    }
    Workload.Sites sites = workload.sites();
    return type.isWrite() ? sites.remoteWriteFraction() : sites.remoteReadFraction();
  }

  private static long toThreshold(double fraction) {
    return (long) (fraction * (UNSIGNED_INT_MASK + 1));
  }
}
