package io.lineal.core.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.RowRanges.Range;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class LoadFormatTest {
  private static final int ROW_COUNT = 60;

  @Property(seed = "1", tries = 300)
  void rowRangesAgreeWithBitSets(@ForAll long seed) {
    Random random = new Random(seed);
    BitSet firstBits = new BitSet();
    BitSet secondBits = new BitSet();
    RowRanges first = drawRanges(random, firstBits);
    RowRanges second = drawRanges(random, secondBits);
    BitSet missingBits = new BitSet();
    missingBits.set(5, ROW_COUNT - 5);
    missingBits.andNot(firstBits);
    secondBits.and(firstBits);

    assertThat(first).isEqualTo(toRanges(firstBits));
    assertThat(first.intersect(second)).isEqualTo(toRanges(secondBits));
    assertThat(first.findMissing(new Range(5, ROW_COUNT - 5))).isEqualTo(toRanges(missingBits));
  }

  @Property(seed = "1", tries = 100)
  void partsDivideAllRowNumbers(@ForAll @IntRange(min = 1, max = LoadPart.MAX_COUNT) int count) {
    RowRanges rows = RowRanges.EMPTY;
    for (int index = 0; index < count; index++) {
      LoadPart part = new LoadPart(index, count, 0, 0);
      assertThat(part.findIndexOf(part.getRange().first())).isEqualTo(index);
      assertThat(part.findIndexOf(part.getRange().end() - 1)).isEqualTo(index);
      rows = rows.with(part.getRange());
    }

    assertThat(rows.isAll()).isTrue();
  }

  @Property(seed = "1", tries = 300)
  void rowIsDecodedAndAnAlteredOneIsAtMostRefused(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] value = new byte[random.nextInt(300)];
    if (random.nextBoolean()) {
      random.nextBytes(value);
    }
    byte[] fields = new FieldsBuilder().set("name".getBytes(UTF_8), value).build();
    byte[] record =
        RecordFormat.withExpiry(RecordFormat.createPresent(fields, 1), random.nextInt(2));
    byte[] encoded = LoadRow.encode(Key.of("key"), record);
    LoadRow row = new LoadRow();

    assertThat(row.read(encoded, 0)).isEqualTo(Key.of("key"));
    assertThat(Arrays.copyOf(row.getRecord(), row.getRecordLength())).isEqualTo(record);
    assertThat(row.getEndOffset()).isEqualTo(encoded.length);

    encoded[random.nextInt(encoded.length)] = (byte) random.nextInt();
    try {
      var _ = row.read(encoded, 0);
      assertThat(row.getEndOffset()).isLessThanOrEqualTo(encoded.length);
    } catch (IllegalArgumentException e) {
      assertThat(e.getMessage()).isNotEmpty();
    }
  }

  private static RowRanges drawRanges(Random random, BitSet bits) {
    RowRanges ranges = RowRanges.EMPTY;
    for (int count = random.nextInt(12); count > 0; count--) {
      int first = random.nextInt(ROW_COUNT);
      int end = first + random.nextInt(10);
      bits.set(first, end);
      ranges = ranges.with(new Range(first, end));
    }
    return ranges;
  }

  private static RowRanges toRanges(BitSet bits) {
    return new RowRanges(
        bits.stream()
            .filter(index -> index == 0 || !bits.get(index - 1))
            .mapToObj(first -> new Range(first, bits.nextClearBit(first)))
            .toList());
  }
}
