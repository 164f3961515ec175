package io.lineal.config;

import static java.util.Objects.requireNonNullElse;

import io.lineal.protocol.Limits;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.WriteRequest;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The read levels and the site count that an operator sets for a cluster, or for one identity.
 *
 * @param defaultReadLevel of reads that name no level, or null to inherit it
 * @param requiredReadLevel reads at a lower level are raised to it
 * @param defaultSiteCount of writes that name no site count, or {@link
 *     WriteRequest#DEFAULT_SITE_COUNT} to inherit it
 */
public record ConsistencyRules(
    @Nullable ReadLevel defaultReadLevel, ReadLevel requiredReadLevel, int defaultSiteCount) {
  /** The rules of an identity that overrides nothing. */
  public static final ConsistencyRules INHERITED =
      new ConsistencyRules(null, ReadLevel.ANY, WriteRequest.DEFAULT_SITE_COUNT);

  static final ConsistencyRules DEFAULTS = new ConsistencyRules(ReadLevel.LATEST, ReadLevel.ANY, 1);

  /** Returns these rules of an identity, completed by those of its {@code cluster}. */
  public ConsistencyRules inheritFrom(ConsistencyRules cluster) {
    return new ConsistencyRules(
        defaultReadLevel != null ? defaultReadLevel : cluster.defaultReadLevel,
        selectHigher(requiredReadLevel, cluster.requiredReadLevel),
        cluster.selectSiteCount(defaultSiteCount));
  }

  /** Returns the level of a read whose caller named {@code namedLevel}, or no level if null. */
  public ReadLevel selectReadLevel(@Nullable ReadLevel namedLevel) {
    return selectHigher(namedLevel != null ? namedLevel : getDefaultLevel(), requiredReadLevel);
  }

  public int selectSiteCount(int namedCount) {
    return namedCount == WriteRequest.DEFAULT_SITE_COUNT ? defaultSiteCount : namedCount;
  }

  /** Throws unless {@code siteCount} sites can satisfy the default, which {@code key} names. */
  public void checkSiteCount(String key, int siteCount) {
    if (defaultSiteCount != WriteRequest.DEFAULT_SITE_COUNT) {
      Checks.checkRange(key, defaultSiteCount, 1, siteCount);
    }
  }

  ReadLevel getDefaultLevel() {
    return requireNonNullElse(defaultReadLevel, ReadLevel.LATEST);
  }

  /** Parses a name in any letter case. */
  public static ReadLevel parseLevel(String text) {
    for (ReadLevel level : ReadLevel.values()) {
      if (level.name().equalsIgnoreCase(text.strip())) {
        return level;
      }
    }
    throw new ConfigException("expected any, monotonic or latest, but found '%s'".formatted(text));
  }

  public static String formatLevel(ReadLevel level) {
    return level.name().toLowerCase(Locale.ROOT);
  }

  public static int parseSiteCount(String text) {
    int count = Units.parseInteger(text);
    Checks.checkRange("the site count", count, 1, Limits.MAX_SITE_COUNT);
    return count;
  }

  private static ReadLevel selectHigher(ReadLevel first, ReadLevel second) {
    return first.compareTo(second) >= 0 ? first : second;
  }
}
