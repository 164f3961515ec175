package io.lineal.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class FieldsFormatTest {
  @Provide
  Arbitrary<Map<String, String>> fields() {
    Arbitrary<String> text = Arbitraries.strings().withCharRange('\0', '\u07ff').ofMaxLength(12);
    return Arbitraries.maps(text, text).ofMaxSize(8);
  }

  @Property(seed = "1", tries = 300)
  void decodesWhatItEncodes(@ForAll("fields") Map<String, String> fields) {
    byte[] encoding = encodeFields(fields);
    FieldsFormat.validate(encoding, false);
    Map<String, String> decoded = new HashMap<>();
    for (FieldCursor field = new FieldCursor(encoding, 0); field.next(); ) {
      decoded.put(new String(field.copyName(), UTF_8), new String(field.copyValue(), UTF_8));
    }
    assertThat(decoded).isEqualTo(fields);
  }

  @Provide
  Arbitrary<String> similarNames() {
    return Arbitraries.strings().withChars('\0', 'a', '\u00ff').ofMaxLength(6);
  }

  @Property(seed = "3", tries = 3000)
  void ordersNamesByUnsignedBytes(
      @ForAll("similarNames") String prefix,
      @ForAll("similarNames") String suffix,
      @ForAll("similarNames") String otherSuffix) {
    FieldCursor field =
        FieldCursor.atOnlyField(encodeFields(Map.of(prefix + suffix, otherSuffix)), 0);
    byte[] other = (prefix + otherSuffix).getBytes(UTF_8);

    assertThat(Integer.signum(field.compareName(other, 0, other.length)))
        .isEqualTo(Integer.signum(Arrays.compareUnsigned(field.copyName(), other)));
  }

  @Property(seed = "2", tries = 2000)
  void damagedEncodingIsRejectedOrCanonical(
      @ForAll("fields") Map<String, String> fields, @ForAll int index, @ForAll byte value) {
    byte[] encoding = encodeFields(fields);
    encoding[Math.floorMod(index, encoding.length)] = value;
    Throwable rejection = catchThrowable(() -> FieldsFormat.validate(encoding, false));
    if (rejection != null) {
      assertThat(rejection).isInstanceOf(IllegalArgumentException.class);
      return;
    }
    FieldsBuilder builder = new FieldsBuilder();
    for (FieldCursor field = new FieldCursor(encoding, 0); field.next(); ) {
      builder.set(field.copyName(), field.copyValue());
    }
    assertThat(builder.build()).isEqualTo(encoding);
  }

  @Property(seed = "3", tries = 300)
  void truncatedEncodingIsRejected(
      @ForAll("fields") Map<String, String> fields, @ForAll int length) {
    byte[] encoding = encodeFields(fields);
    byte[] truncated = Arrays.copyOf(encoding, Math.floorMod(length, encoding.length));
    assertThatThrownBy(() -> FieldsFormat.validate(truncated, false))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void sizeLimitCountsNamesAndValues() {
    byte[] name = {'a'};
    assertThat(new FieldsBuilder().set(name, new byte[Limits.MAX_RECORD_BYTES - 1]).build())
        .isNotEmpty();
    assertThatThrownBy(
            () -> new FieldsBuilder().set(name, new byte[Limits.MAX_RECORD_BYTES]).build())
        .isInstanceOf(RecordTooLargeException.class)
        .hasMessageContaining("1048577 bytes");
  }

  @Test
  void removalIsValidOnlyInAnUpdate() {
    byte[] removal = new FieldsBuilder().remove(new byte[] {'a'}).build();
    FieldsFormat.validate(removal, true);
    assertThatThrownBy(() -> FieldsFormat.validate(removal, false))
        .hasMessageContaining("negative");
  }

  private static byte[] encodeFields(Map<String, String> fields) {
    FieldsBuilder builder = new FieldsBuilder();
    fields.forEach((name, value) -> builder.set(name.getBytes(UTF_8), value.getBytes(UTF_8)));
    return builder.build();
  }
}
