package io.lineal.protocol;

import java.util.Arrays;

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

  /** Returns true if a scan that resumes here does not return {@code key}. */
  public boolean hasPassed(Key key) {
    return key.getSlot() == slot
        ? Arrays.compareUnsigned(key.getBytes(), afterKey) <= 0
        : key.getSlot() < slot;
  }
}
