package io.lineal.core.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentKeysTest {
  /** The copy gets the master's hashes in parts, loses some, and restarts at lower sequences. */
  @ParameterizedTest
  @ValueSource(ints = {3, 2000, 100_000})
  void copyFindsTheLastChangeLikeASearchOfAllHashes(int keyCount) {
    Random random = new Random(keyCount);
    List<Integer> hashes = new ArrayList<>();
    RecentKeys master = new RecentKeys();
    RecentKeys copy = new RecentKeys();
    for (int step = 0; step < 300; step++) {
      if (random.nextInt(40) == 0) {
        hashes.subList(random.nextInt(hashes.size() + 1), hashes.size()).clear();
        master.continueAfter(hashes.size());
      }
      int sentCount = hashes.size();
      int newCount = random.nextInt(10 + 4 * step);
      master.ensureCapacity(newCount);
      for (int count = newCount; count > 0; count--) {
        hashes.add(random.nextInt(keyCount) - keyCount / 2);
        master.addHash(hashes.getLast());
      }
      if (random.nextInt(40) == 0) {
        continue;
      }
      long neededSequence =
          copy.getLastSequence() == sentCount
              ? Math.max(copy.getStartSequence(), sentCount - 20L * step)
              : sentCount;
      copy.addEncoded(sentCount, master.encodeAfter(sentCount), neededSequence);

      assertThat(copy.getStartSequence()).isLessThanOrEqualTo(neededSequence);
      for (int count = 0; count < 10; count++) {
        int hash = random.nextInt(keyCount) - keyCount / 2;
        long covered = Math.max(hashes.size() - random.nextInt(2 * RecentKeys.MAX_CAPACITY), 0);
        long floor = Math.max(covered, copy.getStartSequence());
        assertThat(copy.findLastChange(hash, covered))
            .isEqualTo(Math.max(hashes.lastIndexOf(hash) + 1, floor));
      }
    }
  }
}
