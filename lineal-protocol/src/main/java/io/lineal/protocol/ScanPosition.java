package io.lineal.protocol;

/**
 * Where a scan resumes, in {@link Key} order. It is valid at every replica.
 *
 * @param afterKey the scan returns the keys of {@code slot} that are greater than this, then later
 *     slots; empty for the start of the slot
 */
public record ScanPosition(int slot, byte[] afterKey) {
  public static ScanPosition atSlot(int slot) {
    return new ScanPosition(slot, Bytes.EMPTY);
  }

  public static ScanPosition after(Key key) {
    return new ScanPosition(key.getSlot(), key.getBytes());
  }
}
