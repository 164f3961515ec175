package io.lineal.core.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.MemoryLimits;
import io.lineal.protocol.Key;
import io.lineal.protocol.MutableRead;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ReadRingTest {
  private static final int MAX_BYTES = 1000 * Call.OVERHEAD_BYTES;

  @Property(seed = "1", tries = 30)
  void ringBehavesLikeAListWhileItGrowsWrapsAndShrinks(@ForAll long seed) {
    Random random = new Random(seed);
    ReadRing ring = new ReadRing(new SharedPool().new Share(), new MemoryLimits(32L * MAX_BYTES));
    List<ReadRequest> expected = new ArrayList<>();
    MutableRead read = new MutableRead();
    for (int step = 0; step < 40; step++) {
      for (int count = random.nextInt(1 << random.nextInt(12)); count > 0; count--) {
        Key key = Key.of("k".repeat(1 + random.nextInt(100)));
        expected.add(
            new ReadRequest(random.nextLong(), key, random.nextInt(100), ReadLevel.LATEST, 0));
        read.copyFrom(expected.getLast());
        ring.add(read, (_, _, _, _, _) -> {}, step, /* startNanos= */ 0);
      }
      int removedCount = Math.min(random.nextInt(1 << random.nextInt(13)), expected.size());
      expected.subList(0, removedCount).clear();
      IntStream.range(0, removedCount).forEach(_ -> ring.removeFirst());
      long nowNanos = random.nextLong(-10, 20);

      assertThat(ring.removeExpired(nowNanos))
          .map(parked -> parked.read.createRequest())
          .isEqualTo(expected.stream().filter(each -> each.deadlineNanos() <= nowNanos).toList());
      expected.removeIf(each -> each.deadlineNanos() <= nowNanos);
      assertThat(IntStream.range(0, ring.getSize()).mapToObj(ring::get))
          .map(parked -> parked.read.createRequest())
          .isEqualTo(expected);
      long chargedBytes =
          expected.stream()
              .mapToLong(each -> Call.OVERHEAD_BYTES + each.key().getBytes().length)
              .sum();
      assertThat(ring.hasCapacity()).isEqualTo(chargedBytes < MAX_BYTES);
    }
  }
}
