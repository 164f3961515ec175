package io.lineal.cluster;

import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The member {@code site_condition.takeover} of a replica's status. */
record TakeoverStatus(List<Integer> heardSites, Refusal refusal, List<LostSite> lostSites) {
  enum Reason {
    NONE,
    NO_MAJORITY,
    SURVIVOR_UNAVAILABLE,
    STILL_HEARD,
    OTHER_PROPOSAL,
    ALL_DRAINED,
    VERSIONS_EXHAUSTED
  }

  record Refusal(Reason reason, List<Integer> sites) {}

  record LostSite(
      int site,
      TakeoverReport.Step step,
      int successorSite,
      long lastSequence,
      long lastCommitMillis) {}

  List<TakeoverReport> createReports(int partition, IntFunction<String> siteNames) {
    return lostSites.stream()
        .map(
            lost ->
                new TakeoverReport(
                    partition,
                    siteNames.apply(lost.site),
                    siteNames.apply(lost.successorSite),
                    lost.lastSequence,
                    lost.lastCommitMillis,
                    lost.step))
        .toList();
  }

  @Nullable String describeRefusal(IntFunction<String> siteNames) {
    return describeRefusal(refusal.reason, refusal.sites.stream().map(siteNames::apply).toList());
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
