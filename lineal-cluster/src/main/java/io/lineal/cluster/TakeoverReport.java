package io.lineal.cluster;

/**
 * The takeover of one partition of the lost {@code site}. The writes that it committed after both
 * {@code lastSequence} and {@code lastCommitMillis} may be lost. Those two and {@code successor}
 * are valid after the step {@code FENCED}.
 *
 * @param lastCommitMillis on the lost site's wall clock; 0 if no such time is known
 */
public record TakeoverReport(
    int partition,
    String site,
    String successor,
    long lastSequence,
    long lastCommitMillis,
    Step step) {
  /** The steps of a takeover, as one surviving site sees them. */
  public enum Step {
    /** The survivors take nothing more from the lost site, and agree on the end of its stream. */
    FENCED,
    /** The records are writable. The successor rewrites those that still name the lost site. */
    ADOPTING,
    /** The lost site may rejoin. */
    FINISHED
  }
}
