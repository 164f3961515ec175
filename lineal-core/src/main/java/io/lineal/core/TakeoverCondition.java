package io.lineal.core;

import java.util.List;

/**
 * What one partition's leader knows about takeovers.
 *
 * @param heardSites the other sites whose status arrived so recently that they cannot be fenced
 * @param refusal why the last {@link SiteCommand.Takeover} was not carried out
 */
public record TakeoverCondition(
    List<Integer> heardSites, Refusal refusal, List<LostSite> lostSites) {
  public static final TakeoverCondition UNKNOWN =
      new TakeoverCondition(List.of(), Refusal.NONE, List.of());

  /** K1: the conditions of a fence. */
  public enum Reason {
    NONE,
    NO_MAJORITY,
    SURVIVOR_UNAVAILABLE,
    STILL_HEARD,
    /** Another site may already have fenced sites that the command does not name. */
    OTHER_PROPOSAL,
    ALL_DRAINED,
    VERSIONS_EXHAUSTED
  }

  /** A reason, and the sites that it concerns. */
  public record Refusal(Reason reason, List<Integer> sites) {
    public static final Refusal NONE = new Refusal(Reason.NONE, List.of());
  }

  /** The steps of a takeover, as one surviving site sees them. */
  public enum Step {
    /** The end of the lost site's stream is not agreed, or this site has not reached it. */
    FENCED,
    /** The records are writable, and the successor rewrites those that still name the lost site. */
    ADOPTING,
    /** The lost site may rejoin. */
    FINISHED
  }

  /**
   * A site that is declared lost. The components after {@code step} are valid after {@link
   * Step#FENCED}.
   *
   * @param incarnation K2: that of the fence, which replaces all earlier ones
   * @param lastSequence see {@link io.lineal.core.format.LostRange}
   */
  public record LostSite(
      int site,
      int incarnation,
      Step step,
      int successorSite,
      long lastSequence,
      long lastCommitMillis) {}
}
