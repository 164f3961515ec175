package io.lineal.core.format;

import io.lineal.protocol.Bytes;

/**
 * Consecutive {@link Change}s in arrays that nobody modifies, so log entries and messages share
 * them.
 *
 * @param packed the same changes in the encoding of {@link ChangePacker}, or empty if that is not
 *     at hand
 */
public record ChangeRun(byte[] changes, byte[] packed) {
  public static final ChangeRun EMPTY = of(Bytes.EMPTY);

  public static ChangeRun of(byte[] changes) {
    return new ChangeRun(changes, Bytes.EMPTY);
  }

  public static ChangeRun unpack(byte[] packed, int maxBytes) {
    return new ChangeRun(ChangePacker.unpack(packed, 0, 0, maxBytes), packed);
  }

  public boolean isPacked() {
    return packed.length > 0;
  }

  /** Returns this run with both encodings. An empty one needs none. */
  public ChangeRun pack() {
    return isPacked() || changes.length == 0
        ? this
        : new ChangeRun(changes, ChangePacker.pack(this));
  }

  /** Returns the encoding that a message carries. */
  public byte[] getSentBytes() {
    return isPacked() ? packed : changes;
  }

  public int countChanges() {
    int count = 0;
    for (int offset = 0; offset < changes.length; offset += Bytes.getInt(changes, offset)) {
      count++;
    }
    return count;
  }

  public ChangeReader readChanges() {
    return new ChangeReader(changes, 0);
  }
}
