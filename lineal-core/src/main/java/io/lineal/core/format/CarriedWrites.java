package io.lineal.core.format;

import java.util.List;

/** B3: what a move or a copy carries, so that the record's next master recognizes retries. */
public record CarriedWrites(List<RecentWrite> recent, KeyedWrites keyed) {
  public static final CarriedWrites NONE = new CarriedWrites(List.of(), KeyedWrites.NONE);

  /** A keyed write counts this many times towards {@link Change#MAX_RECENT_WRITE_COUNT}. */
  public static final int KEYED_WEIGHT = 2;

  public int getWeight() {
    return recent.size() + KEYED_WEIGHT * keyed.writes().size();
  }
}
