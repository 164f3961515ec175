package io.lineal.store.cache;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.store.memory.PagePool;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Uses one size class that is large enough to keep gaps. */
final class CellHeapTest {
  private static final int CELL_COUNT = 20_000;
  private static final int CELL_BYTES = 32;

  private final PagePool pool = new PagePool();
  private final Map<Integer, Long> cellsById = new HashMap<>();
  private final CellHeap heap = new CellHeap(pool, CELL_BYTES, this::handleMove);
  private final Random random = new Random(1);
  private int moveCount;

  @BeforeEach
  void allocateCells() {
    for (int id = 0; id < CELL_COUNT; id++) {
      allocateCell(id);
    }
  }

  @AfterEach
  void closePool() {
    pool.close();
  }

  @Test
  void alternatingFreesAndAllocationsMoveNoCell() {
    for (int count = 0; count < 1000; count++) {
      int id = random.nextInt(CELL_COUNT);
      heap.free(requireNonNull(cellsById.remove(id)));
      allocateCell(id);
    }

    assertThat(moveCount).isZero();
    checkCells();
  }

  /** Half of the freed cells are the last ones, so that gaps often reach the end of the class. */
  @Test
  void shrinkingKeepsCellsAndBoundsGaps() {
    for (int lastId = CELL_COUNT - 1; lastId >= 0; lastId--) {
      for (int id : new int[] {lastId, random.nextInt(lastId + 1)}) {
        if (cellsById.containsKey(id)) {
          heap.free(requireNonNull(cellsById.remove(id)));
        }
      }
      if (lastId % 500 == 0) {
        checkCells();
      }
    }

    assertThat(heap.getUsedBytes()).isZero();
  }

  private void checkCells() {
    assertThat(heap.getUsedBytes()).isEqualTo((long) cellsById.size() * CELL_BYTES);
    cellsById.forEach(
        (id, cell) -> {
          assertThat(heap.getId(cell)).isEqualTo(id);
          // The names of the first size class are the cells' indexes.
          assertThat(cell).isLessThan(cellsById.size() + cellsById.size() / 255);
        });
  }

  private void allocateCell(int id) {
    cellsById.put(id, heap.allocate(/* hash= */ 1, id, new byte[1], /* valueLength= */ 1));
  }

  private void handleMove(long oldCell, long newCell) {
    moveCount++;
    assertThat(cellsById.put(heap.getId(newCell), newCell)).isEqualTo(oldCell);
  }
}
