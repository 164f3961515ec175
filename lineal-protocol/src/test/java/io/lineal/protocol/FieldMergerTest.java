package io.lineal.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class FieldMergerTest {
  private static final Arbitrary<String> TEXT =
      Arbitraries.strings().withChars("ab").ofMaxLength(3);

  @Provide
  Arbitrary<Map<String, String>> fields() {
    return Arbitraries.maps(TEXT, TEXT).ofMaxSize(6);
  }

  @Provide
  Arbitrary<Map<String, Optional<String>>> changes() {
    return Arbitraries.maps(TEXT, TEXT.optional(0.6)).ofMaxSize(6);
  }

  @Property(seed = "1")
  void mergesLikeAMap(
      @ForAll("fields") Map<String, String> fields,
      @ForAll("changes") Map<String, Optional<String>> changes) {
    Map<String, String> expected = new HashMap<>(fields);
    int expectedAffectedCount = 0;
    for (Map.Entry<String, Optional<String>> change : changes.entrySet()) {
      String name = change.getKey();
      if (change.getValue().isPresent()) {
        String value = change.getValue().get();
        expectedAffectedCount += expected.put(name, value) == null ? 1 : 0;
      } else {
        expectedAffectedCount += expected.remove(name) == null ? 0 : 1;
      }
    }
    byte[] record = createRecord(encodeFields(fields), 1);

    FieldMerger merger = new FieldMerger(record, encodeChanges(changes), 0);

    byte[] merged = merger.createRecord();
    assertThat(Arrays.copyOfRange(merged, RecordFormat.HEADER_BYTES, merged.length))
        .isEqualTo(encodeFields(expected));
    assertThat(merger.getAffectedCount()).isEqualTo(expectedAffectedCount);
  }

  @Property(seed = "1", tries = 100)
  void deltaKeepsTheExpiryTimeOfItsBase(
      @ForAll("fields") Map<String, String> fields, @ForAll("fields") Map<String, String> changes) {
    byte[] base = createRecord(encodeFields(fields), 1);
    byte[] delta = createRecord(encodeFields(changes), 2);
    byte[] expected = RecordFormat.withExpiry(FieldMerger.applyDelta(base, delta, 0), 1000);

    assertThat(
            FieldMerger.applyDelta(
                RecordFormat.withExpiry(base, 1000), RecordFormat.withExpiry(delta, 2000), 0))
        .isEqualTo(expected);
  }

  @Property(seed = "1")
  void combinedDeltaHasTheEffectOfBoth(
      @ForAll("fields") Map<String, String> fields,
      @ForAll("changes") Map<String, Optional<String>> earlierChanges,
      @ForAll("changes") Map<String, Optional<String>> laterChanges) {
    byte[] record = createRecord(encodeFields(fields), 1);
    byte[] earlier = createRecord(encodeChanges(earlierChanges), 2);
    byte[] later = createRecord(encodeChanges(laterChanges), 3);

    byte[] combined = FieldMerger.combineDeltas(earlier, later, 0).writeDeltaResult(Bytes.EMPTY);

    assertThat(FieldMerger.applyDelta(record, combined, 0))
        .isEqualTo(FieldMerger.applyDelta(FieldMerger.applyDelta(record, earlier, 0), later, 0));
  }

  private static byte[] createRecord(byte[] fields, long version) {
    byte[] record = new byte[RecordFormat.HEADER_BYTES + fields.length];
    System.arraycopy(fields, 0, record, RecordFormat.HEADER_BYTES, fields.length);
    RecordFormat.setState(record, version, 0, true);
    return record;
  }

  private static byte[] encodeChanges(Map<String, Optional<String>> changes) {
    FieldsBuilder builder = new FieldsBuilder();
    changes.forEach(
        (name, value) ->
            value.ifPresentOrElse(
                text -> builder.set(name.getBytes(UTF_8), text.getBytes(UTF_8)),
                () -> builder.remove(name.getBytes(UTF_8))));
    return builder.build();
  }

  private static byte[] encodeFields(Map<String, String> fields) {
    FieldsBuilder builder = new FieldsBuilder();
    fields.forEach((name, value) -> builder.set(name.getBytes(UTF_8), value.getBytes(UTF_8)));
    return builder.build();
  }
}
