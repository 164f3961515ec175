package io.lineal.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CountersTest {
  private static final byte[] NAME = {'n'};

  @Property(seed = "1", tries = 200)
  void decodesWhatItEncodes(@ForAll long value) {
    assertThat(Counters.decodeField(Counters.encodeField(NAME, value), 0)).isEqualTo(value);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "-", "+1", "01", "-0", " 1", "1.0", "1e3", "٣", "9223372036854775808"})
  void rejectsAllButTheCanonicalForm(String text) {
    byte[] bytes = text.getBytes(UTF_8);

    assertThat(Counters.parseValue(bytes, 0, bytes.length)).isEmpty();
  }

  @Test
  void incrementNeedsExactlyOneInteger() {
    byte[] one = {'1'};
    for (FieldsBuilder fields :
        List.of(
            new FieldsBuilder(),
            new FieldsBuilder().remove(NAME),
            new FieldsBuilder().set(NAME, NAME),
            new FieldsBuilder().set(NAME, one).set(one, one))) {
      WriteRequest write =
          new WriteRequest(0, Key.of("k"), 0, 0, Operation.INCREMENT, fields.build(), -1, 1, -1);

      assertThatIllegalArgumentException().isThrownBy(() -> write.validate(1));
    }
  }
}
