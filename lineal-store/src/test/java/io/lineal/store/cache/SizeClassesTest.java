package io.lineal.store.cache;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SizeClassesTest {
  @Test
  void classesAreAlignedContiguousAndTight() {
    int previousBytes = 0;
    for (int sizeClass = 0; sizeClass < SizeClasses.COUNT; sizeClass++) {
      int cellBytes = SizeClasses.getCellBytes(sizeClass);
      assertThat(cellBytes % 32).isZero();
      assertThat(cellBytes - previousBytes).isBetween(32, Math.max(32, previousBytes / 8));
      assertThat(SizeClasses.getSizeClass(previousBytes + 1)).isEqualTo(sizeClass);
      assertThat(SizeClasses.getSizeClass(cellBytes)).isEqualTo(sizeClass);
      previousBytes = cellBytes;
    }
    assertThat(previousBytes).isEqualTo(2 << 20);
  }
}
