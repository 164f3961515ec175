package io.lineal.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class SlotsTest {
  @Test
  void matchesRedisClusterSlots() {
    assertThat(Key.of("123456789").getSlot()).isEqualTo(0x31c3);
    assertThat(Key.of("foo").getSlot()).isEqualTo(12182);
  }

  @Test
  void hashesOnlyTheFirstNonEmptyTag() {
    assertThat(Key.of("a{foo}{bar}").getSlot()).isEqualTo(Key.of("foo").getSlot());
    assertThat(Key.of("a{{foo}}").getSlot()).isEqualTo(Key.of("{foo").getSlot());
    assertThat(Key.of("a{}{foo}").getSlot()).isNotEqualTo(Key.of("foo").getSlot());
  }

  @Property(seed = "1")
  void matchesTheBitwiseCrc16(@ForAll byte[] key) {
    int crc = 0;
    for (int index = 0; index < key.length; index++) {
      key[index] = key[index] == '{' ? 0 : key[index];
      crc ^= key[index] << 8;
      for (int bit = 0; bit < 8; bit++) {
        crc = (crc & 0x8000) == 0 ? crc << 1 : (crc << 1) ^ 0x1021;
      }
    }
    assertThat(Slots.computeSlot(key)).isEqualTo(crc & (Slots.COUNT - 1));
  }

  @Property(seed = "1")
  void partitionRangeContainsItsSlots(
      @ForAll @IntRange(max = Slots.COUNT - 1) int slot,
      @ForAll @IntRange(min = 1, max = Slots.COUNT) int partitionCount) {
    int partition = Slots.getPartition(slot, partitionCount);
    assertThat(slot)
        .isGreaterThanOrEqualTo(Slots.getFirstSlot(partition, partitionCount))
        .isLessThan(Slots.getFirstSlot(partition + 1, partitionCount));
  }
}
