package io.lineal.protocol;

import java.util.List;

/**
 * The next changes of one partition's feed. Each key's entries are in version order.
 *
 * @param position where the next pull continues, at any site; only a storage node interprets it
 * @param skipped true if no log has the next mutations, so that a snapshot follows instead
 * @param current true if {@code position} covers everything that the serving site has applied
 * @param timeMillis the serving node's wall clock
 * @param watermarkMillis {@code position} covers every commit up to this time; 0 if unknown
 */
public record ChangePage(
    List<Entry> entries,
    byte[] position,
    boolean skipped,
    boolean current,
    long timeMillis,
    long watermarkMillis) {

  /** The ordinals are sent and stored: add new kinds at the end. */
  public enum Kind {
    /** A mutation whose record has only the fields that it set or removed. */
    DELTA,
    /** A mutation with the whole resulting record, or its tombstone. */
    IMAGE,
    /** A record or tombstone as it was found. Its earlier versions are not delivered. */
    SNAPSHOT
  }

  /**
   * One version of a key.
   *
   * @param timeMillis the master's clock when it ordered the mutation, or when a snapshot was read
   * @param record a {@link RecordFormat} encoding
   */
  public record Entry(Kind kind, Key key, long timeMillis, byte[] record) {}

  public ChangePage withPosition(byte[] newPosition) {
    return new ChangePage(entries, newPosition, skipped, current, timeMillis, watermarkMillis);
  }

  public ChangePage withEntries(List<Entry> newEntries) {
    return new ChangePage(newEntries, position, skipped, current, timeMillis, watermarkMillis);
  }
}
