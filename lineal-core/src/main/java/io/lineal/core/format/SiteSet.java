package io.lineal.core.format;

import io.lineal.protocol.Limits;
import io.lineal.protocol.Slots;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * An immutable set of site IDs, which need not be consecutive.
 *
 * @param mask has bit n set if the set contains site n
 */
public record SiteSet(int mask) {
  public static final SiteSet EMPTY = new SiteSet(0);

  public static SiteSet of(Collection<Integer> sites) {
    return select(sites::contains);
  }

  public static SiteSet ofFirst(int siteCount) {
    return select(site -> site < siteCount);
  }

  /** Returns the IDs, among all possible ones, that match {@code filter}. */
  public static SiteSet select(IntPredicate filter) {
    int mask = 0;
    for (int site = 0; site < Limits.MAX_SITE_COUNT; site++) {
      mask |= filter.test(site) ? 1 << site : 0;
    }
    return new SiteSet(mask);
  }

  public static SiteSet read(ByteBuffer input) {
    return new SiteSet(Short.toUnsignedInt(input.getShort()));
  }

  public void write(ByteSink output) {
    output.putShort(mask);
  }

  public boolean isEmpty() {
    return mask == 0;
  }

  public boolean containsAll(SiteSet other) {
    return (other.mask & ~mask) == 0;
  }

  public boolean contains(int site) {
    return (mask & (1 << site)) != 0;
  }

  public int size() {
    return Integer.bitCount(mask);
  }

  public SiteSet with(int site) {
    return new SiteSet(mask | (1 << site));
  }

  public SiteSet without(int site) {
    return new SiteSet(mask & ~(1 << site));
  }

  public SiteSet filter(IntPredicate filter) {
    return select(site -> contains(site) && filter.test(site));
  }

  public SiteSet union(SiteSet other) {
    return new SiteSet(mask | other.mask);
  }

  /** M4: returns the default master of the keys of {@code partition} that never existed. */
  public int selectInsertSite(int partition) {
    return toList().get(Slots.getDefaultInsertSite(partition, size()));
  }

  /** Returns the IDs in ascending order. */
  public IntStream stream() {
    return IntStream.range(0, Limits.MAX_SITE_COUNT).filter(this::contains);
  }

  public List<Integer> toList() {
    return stream().boxed().toList();
  }

  @Override
  public String toString() {
    return toList().toString();
  }
}
