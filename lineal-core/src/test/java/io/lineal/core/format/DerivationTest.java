package io.lineal.core.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.Counters;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.RecordFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** C10: the master's result differs from this replica's previous version in what it has kept. */
class DerivationTest {
  private static final byte[] PREVIOUS =
      createRecord(1, 5000, Map.of("password", "right", "photo", "old", "theme", "light"));

  @Test
  void updateTakesOnlyItsWrittenFields() {
    byte[] changes =
        new FieldsBuilder().remove(encode("photo")).set(encode("theme"), encode("dark")).build();
    byte[] logged = createRecord(2, 4000, Map.of("password", "wrong", "theme", "dark"));

    assertThat(Derivation.ofUpdate(changes, /* keepsExpiry= */ true).deriveRecord(PREVIOUS, logged))
        .isEqualTo(createRecord(2, 5000, Map.of("password", "right", "theme", "dark")));
  }

  @Test
  void changeOfTheExpiryTimeTakesNoField() {
    Derivation derivation = Derivation.ofUpdate(Bytes.EMPTY, /* keepsExpiry= */ false);
    Map<String, String> fields = Map.of("password", "right", "photo", "old", "theme", "light");

    for (long expiryMillis : new long[] {RecordFormat.NO_EXPIRY, 9000}) {
      assertThat(derivation.deriveRecord(PREVIOUS, createRecord(2, expiryMillis, Map.of())))
          .isEqualTo(createRecord(2, expiryMillis, fields));
    }
  }

  @Test
  void replacementKeepsOnlyTheExpiryTime() {
    byte[] logged = createRecord(2, 4000, Map.of("name", "new"));

    assertThat(Derivation.ofReplacement().deriveRecord(PREVIOUS, logged))
        .isEqualTo(createRecord(2, 5000, Map.of("name", "new")));
  }

  @Test
  void incrementDoesNotApplyToAFieldThatIsNoInteger() {
    Derivation derivation =
        Derivation.ofIncrement(Counters.encodeField(encode("photo"), 1), /* keepsExpiry= */ true);
    byte[] logged = createRecord(2, 5000, Map.of("photo", "8"));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> derivation.deriveRecord(PREVIOUS, logged));
  }

  private static byte[] createRecord(long version, long expiryMillis, Map<String, String> fields) {
    FieldsBuilder builder = new FieldsBuilder();
    fields.forEach((name, value) -> builder.set(encode(name), encode(value)));
    byte[] record = RecordFormat.withOnlyFields(RecordFormat.createHeader(0, 0), builder.build());
    RecordFormat.setState(record, version, 0, /* present= */ true);
    return RecordFormat.withExpiry(record, expiryMillis);
  }

  private static byte[] encode(String text) {
    return text.getBytes(UTF_8);
  }
}
