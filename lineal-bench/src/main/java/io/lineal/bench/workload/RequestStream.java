package io.lineal.bench.workload;

import java.util.Arrays;
import java.util.function.LongFunction;

/**
 * One generator thread's part of the schedule.
 *
 * <p>Request {@code n} of the whole run is due when the {@link Schedule} says, and its type and
 * user are a hash of {@code n}. A thread evaluates every {@code stride}-th request and keeps those
 * that are sent at its site for a user of its {@link Share}. The sites' loads thus follow the hot
 * keys and the relocations exactly, with no hand-off between threads. It works in batches without
 * unpredictable branches, so that the cache misses on the users' homes overlap
 * (journal/benchmark-method.md).
 */
public final class RequestStream {
  private static final OperationType[] TYPES = OperationType.values();
  private static final int BATCH_SIZE = ShareSelection.BLOCK_SIZE;
  private static final long UNSIGNED_INT_MASK = 0xffffffffL;

  private final Workload workload;
  private final UserHomes homes;
  private final KeyOwnership ownership;
  private final HotReadSpread hotReads;
  private final ShareSelection selection;
  private final LongFunction<byte[]> blockEvaluation = this::evaluateBlock;
  private final int site;
  private final int stride;
  private final int siteCount;
  private final long seed;
  private final Schedule schedule;
  private final long requestsPerShift;
  private final long missingThreshold;
  private final AliasTable types;
  private final ZipfSampler[] samplersByType = new ZipfSampler[TYPES.length];
  private final long[] remoteThresholdsByType = new long[TYPES.length];

  private final long[] numbers = new long[BATCH_SIZE];
  private final long[] randoms = new long[BATCH_SIZE];
  private final int[] typeIndexes = new int[BATCH_SIZE];
  private final int[] ranks = new int[BATCH_SIZE];
  private final int[] users = new int[BATCH_SIZE];
  private final int[] homeSites = new int[BATCH_SIZE];

  /** The batch slots of the requests that this site sends. */
  private final int[] ownSlots = new int[BATCH_SIZE];

  private Ranking ranking;
  private long nextShiftNumber;
  private long nextNumber;

  /** Creates stream {@code index} of the {@code stride} streams of {@code site}. */
  public RequestStream(
      Workload workload,
      double rate,
      UserHomes homes,
      KeyOwnership ownership,
      ShareSelection selection,
      int site,
      int index,
      int stride) {
    this.workload = workload;
    this.homes = homes;
    this.ownership = ownership;
    this.site = site;
    this.stride = stride;
    this.selection = selection;
    hotReads = new HotReadSpread(workload, selection.getShare());
    siteCount = workload.getSiteCount();
    seed = Hashes.computeHash(workload.seed(), 0);
    schedule = new Schedule(workload, rate);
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
    nextNumber = index;
  }

  /** Returns the fraction of all requests that {@code site} sends if it has the hottest user. */
  public static double estimateSiteShare(Workload workload, int site, Share share) {
    double topShare =
        new ZipfSampler(workload.recordCount(), workload.keys().zipfExponent()).getTopProbability();
    double weight = Math.max(workload.sites().weights().get(site), 0.5 / workload.getSiteCount());
    return topShare + (1 - topShare) * weight / share.count();
  }

  /** Returns a generous bound on the fraction of all writes that one share sends. */
  public static double estimateMaxWriteShare(Workload workload, KeyOwnership ownership) {
    double topShare =
        new ZipfSampler(workload.recordCount(), workload.keys().writeZipfExponent())
            .getTopProbability();
    return Math.min(1, 2.0 * ownership.getOwnUserCount() / workload.recordCount() + 64 * topShare);
  }

  /** Returns true if part of the schedule before {@code elapsedNanos} has not been evaluated. */
  public boolean hasBacklog(long elapsedNanos) {
    return nextNumber < schedule.countDueRequests(elapsedNanos);
  }

  /** Returns when the first request that has not been evaluated is due. */
  public long getNextDueNanos() {
    return schedule.getDueNanos(nextNumber);
  }

  /**
   * Evaluates the next batch of requests that are due before {@code elapsedNanos}.
   *
   * @return how many of them this site sends: the bound of {@code index} in the other methods
   */
  public int drawBatch(long elapsedNanos) {
    if (nextNumber >= nextShiftNumber) {
      long shiftCount = nextNumber / requestsPerShift;
      ranking = new Ranking(workload, shiftCount);
      nextShiftNumber = (shiftCount + 1) * requestsPerShift;
    }
    long endNumber = Math.min(schedule.countDueRequests(elapsedNanos), nextShiftNumber);
    int slotCount =
        selection.getShare().count() == 1 ? takeAllNumbers(endNumber) : takeShareNumbers(endNumber);
    evaluateRequests(slotCount);
    for (int slot = 0; slot < slotCount; slot++) {
      homeSites[slot] = homes.getHome(users[slot]);
    }
    int ownCount = 0;
    for (int slot = 0; slot < slotCount; slot++) {
      ownSlots[ownCount] = slot;
      ownCount += ((drawSite(slot) ^ site) - 1) >>> 31;
    }
    return ownCount;
  }

  /** Returns when a request is due, in nanoseconds since the start of the warm-up. */
  public long getScheduledNanos(int index) {
    return schedule.getDueNanos(numbers[ownSlots[index]]);
  }

  public OperationType getType(int index) {
    return TYPES[typeIndexes[ownSlots[index]]];
  }

  public int getUser(int index) {
    return users[ownSlots[index]];
  }

  public int getRow(int index) {
    return ownership.findRow(getUser(index));
  }

  /** Returns the {@link KeySpace} ID of key {@code position} of a read. */
  public long drawReadKeyId(int index, int position) {
    int slot = ownSlots[index];
    long random = Hashes.computeHash(~randoms[slot], position);
    if (random >>> 32 < missingThreshold) {
      return KeySpace.FIRST_MISSING_ID + (random & UNSIGNED_INT_MASK);
    }
    return position == 0 ? users[slot] : ranking.getUser(drawRank(slot, position));
  }

  private int takeAllNumbers(long endNumber) {
    int slotCount = Math.clamp(Math.ceilDiv(endNumber - nextNumber, stride), 0, BATCH_SIZE);
    for (int slot = 0; slot < slotCount; slot++) {
      numbers[slot] = nextNumber;
      nextNumber += stride;
    }
    return slotCount;
  }

  /** Takes the share's requests of one block. Blocks start anew at each shift of the hot set. */
  private int takeShareNumbers(long endNumber) {
    if (nextNumber >= endNumber) {
      return 0;
    }
    long firstNumber = nextNumber - nextNumber % requestsPerShift % BATCH_SIZE;
    long batchEndNumber = Math.min(endNumber, firstNumber + BATCH_SIZE);
    int slotCount = 0;
    for (byte offset : selection.getOffsets(firstNumber, blockEvaluation)) {
      long number = firstNumber + Byte.toUnsignedInt(offset);
      if (number >= nextNumber && number < batchEndNumber && (number - nextNumber) % stride == 0) {
        numbers[slotCount++] = number;
      }
    }
    nextNumber += Math.ceilDiv(batchEndNumber - nextNumber, stride) * stride;
    return slotCount;
  }

  private byte[] evaluateBlock(long firstNumber) {
    Arrays.setAll(numbers, slot -> firstNumber + slot);
    evaluateRequests(BATCH_SIZE);
    byte[] offsets = new byte[BATCH_SIZE];
    int count = 0;
    for (int slot = 0; slot < BATCH_SIZE; slot++) {
      offsets[count] = (byte) slot;
      count += isSentByShare(slot) ? 1 : 0;
    }
    return Arrays.copyOf(offsets, count);
  }

  private void evaluateRequests(int slotCount) {
    for (int slot = 0; slot < slotCount; slot++) {
      randoms[slot] = Hashes.computeHash(seed, numbers[slot]);
      typeIndexes[slot] = types.drawIndex(randoms[slot]);
      ranks[slot] = drawRank(slot, 0);
      users[slot] = ranking.getUser(ranks[slot]);
    }
  }

  private boolean isSentByShare(int slot) {
    return hotReads.isSpread(ranks[slot], TYPES[typeIndexes[slot]])
        ? hotReads.isSentByShare(ranks[slot], Hashes.computeHash(~seed, numbers[slot]))
        : ownership.ownsUser(users[slot]);
  }

  private int drawRank(int slot, int position) {
    long random = Hashes.computeHash(randoms[slot], position);
    return samplersByType[typeIndexes[slot]].drawRank(random);
  }

  private int drawSite(int slot) {
    int home = homeSites[slot];
    long random = randoms[slot] & UNSIGNED_INT_MASK;
    int remoteMask = (int) ((random - remoteThresholdsByType[typeIndexes[slot]]) >> 63);
    // The lowest 16 bits are nearly independent of the comparison above.
    int otherIndex = Hashes.scaleToBound(random << 16, siteCount - 1);
    int otherSite = otherIndex + ((home - 1 - otherIndex) >>> 31);
    return home ^ ((home ^ otherSite) & remoteMask);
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
