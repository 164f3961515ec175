package io.lineal.core.format;

/** A position in a run of {@link Change}s that extends to the end of an array. */
public final class ChangeReader {
  private final byte[] bytes;
  private int offset;

  public ChangeReader(byte[] bytes, int offset) {
    this.bytes = bytes;
    this.offset = offset;
  }

  public boolean hasNext() {
    return offset < bytes.length;
  }

  public Change peek() {
    return new Change(bytes, offset);
  }

  public Change next() {
    Change change = peek();
    offset = change.getEndOffset();
    return change;
  }

  public ChangeReader copy() {
    return new ChangeReader(bytes, offset);
  }

  /** G6: returns the round of the last remaining sweep, or else round 0. It consumes nothing. */
  public PurgeRound findSweepRound() {
    Change sweep = null;
    for (ChangeReader ahead = copy(); ahead.hasNext(); ) {
      Change change = ahead.next();
      sweep = change.getKind() == Change.Kind.SWEEP ? change : sweep;
    }
    return sweep == null ? PurgeRound.NONE : sweep.getSweep().round();
  }
}
