package io.lineal.store.cache;

/** The cell sizes: multiples of 32 bytes up to 512, then eight sizes per doubling up to 2 MiB. */
final class SizeClasses {
  static final int COUNT = 112;

  private static final int UNIT_SHIFT = 5;
  private static final int STEP_SHIFT = 3;
  private static final int STEPS_PER_DOUBLING = 1 << STEP_SHIFT;

  private SizeClasses() {}

  /** Returns the smallest class whose cells hold {@code byteCount} bytes. */
  static int getSizeClass(int byteCount) {
    int units = (byteCount - 1) >> UNIT_SHIFT;
    int exponent = Math.max(0, 31 - Integer.numberOfLeadingZeros(units) - STEP_SHIFT);
    return exponent * STEPS_PER_DOUBLING + (units >> exponent);
  }

  static int getCellBytes(int sizeClass) {
    int exponent = Math.max(0, (sizeClass >> STEP_SHIFT) - 1);
    return (sizeClass - exponent * STEPS_PER_DOUBLING + 1) << (exponent + UNIT_SHIFT);
  }
}
