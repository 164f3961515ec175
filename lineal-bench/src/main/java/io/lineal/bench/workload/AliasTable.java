package io.lineal.bench.workload;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/** Samples a discrete distribution in constant time (Walker's alias method). */
final class AliasTable {
  /** Per column: the 31-bit threshold below which the column itself is drawn, then its alias. */
  private final int[] cells;

  private final int size;

  AliasTable(List<Double> weights) {
    size = weights.size();
    cells = new int[2 * size];
    double total = weights.stream().mapToDouble(Double::doubleValue).sum();
    double[] remaining = new double[size];
    Arrays.setAll(remaining, index -> weights.get(index) * size / total);
    Deque<Integer> small = new ArrayDeque<>();
    Deque<Integer> large = new ArrayDeque<>();
    for (int index = 0; index < size; index++) {
      cells[2 * index + 1] = index;
      (remaining[index] < 1 ? small : large).add(index);
    }
    while (!small.isEmpty() && !large.isEmpty()) {
      int column = small.remove();
      int alias = large.remove();
      cells[2 * column] = (int) (remaining[column] * Integer.MAX_VALUE);
      cells[2 * column + 1] = alias;
      remaining[alias] -= 1 - remaining[column];
      (remaining[alias] < 1 ? small : large).add(alias);
    }
  }

  /** Returns the index of a weight. Only the high 32 bits of {@code random} are used. */
  int drawIndex(long random) {
    long product = (random >>> 32) * size;
    int column = (int) (product >>> 32);
    int alias = cells[2 * column + 1];
    // A mask instead of a comparison: the branch would be unpredictable.
    int belowThresholdMask = (((int) product >>> 1) - cells[2 * column]) >> 31;
    return alias ^ ((alias ^ column) & belowThresholdMask);
  }
}
