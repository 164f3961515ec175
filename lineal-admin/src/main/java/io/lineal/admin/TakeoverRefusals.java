package io.lineal.admin;

import io.lineal.core.TakeoverCondition.Reason;
import io.lineal.core.TakeoverCondition.Refusal;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The messages for a refused takeover. */
final class TakeoverRefusals {
  private TakeoverRefusals() {}

  static @Nullable String describeRefusal(Refusal refusal, IntFunction<String> siteNames) {
    return describeRefusal(
        refusal.reason(), refusal.sites().stream().map(siteNames::apply).toList());
  }

  static @Nullable String describeRefusal(Reason reason, List<String> siteNames) {
    String sites = String.join(", ", siteNames);
    return switch (reason) {
      case NONE -> null;
      case NO_MAJORITY -> "the surviving sites (" + sites + ") are not a majority";
      case SURVIVOR_UNAVAILABLE ->
          "every surviving site must take part; bring back "
              + sites
              + ", or list each lost one in --site";
      case STILL_HEARD -> "a surviving site still hears from " + sites + "; stop those nodes first";
      case OTHER_PROPOSAL ->
          "another takeover has begun, which involves "
              + sites
              + "; reconnect its proposer, or list each of them in --site";
      case ALL_DRAINED -> "all surviving sites are drained; undrain one of " + sites;
      case VERSIONS_EXHAUSTED ->
          "earlier losses have used up the versions of this restore.generation; back up a surviving site, and restore into a new cluster";
    };
  }
}
