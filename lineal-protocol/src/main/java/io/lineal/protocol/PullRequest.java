package io.lineal.protocol;

/**
 * Asks a partition's leader for the next {@link ChangePage}.
 *
 * @param position that of the previous page, or empty to start a feed
 * @param start applies if {@code position} is empty
 * @param forBackup true to require the admin right, and access to every field
 */
public record PullRequest(int partition, byte[] position, Start start, boolean forBackup) {
  /** The sequence, in a position of {@link Start#END}, of an origin that did not answer. */
  public static final long UNKNOWN_SEQUENCE = Long.MAX_VALUE;

  /** Where a feed starts. The ordinals are sent: add new constants at the end. */
  public enum Start {
    /** After what the serving site has applied. */
    CURRENT,
    /** With a snapshot of the existing records. */
    SNAPSHOT,
    /** W6: after every write that any site had acknowledged when the pull arrived. */
    END
  }
}
