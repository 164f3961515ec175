package io.lineal.bench.fault;

import java.util.EnumSet;
import java.util.Locale;

/** The faults that the benchmark can inject. docs/failures.md describes each. */
public enum MeasuredFault {
  KILL_STORAGE,
  FREEZE_STORAGE,
  WIPE_STORAGE,
  KILL_QUEUE,
  FREEZE_QUEUE,
  KILL_STORAGE_AND_ZOOKEEPER,
  FREEZE_STORAGE_AND_ZOOKEEPER,
  CUT_SITE,
  CUT_SITE_KILL_SOURCE,
  CUT_SITE_KILL_RECEIVER,
  CUT_SITE_TWICE,
  CUT_LINK,
  LOSE_SITE,
  RESIZE_STORAGE,
  REPLACE_QUEUE,
  SLOW_STORAGE,
  PAUSE_STORAGE,
  FLOOD_WRITES,
  READ_LARGE_RECORDS;

  boolean needsOtherSite() {
    return EnumSet.range(CUT_SITE, LOSE_SITE).contains(this);
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
