package io.lineal.check.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.check.history.Response;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class FieldValuesTest {
  @Test
  void valuesIdentifyTheirCall() {
    assertThat(
            FieldValues.parseValues(
                FieldValues.createValues(42, List.of("password", FieldValues.LARGE_FIELD))))
        .isEqualTo(Map.of("password", 42L, FieldValues.LARGE_FIELD, 42L));
  }

  @Test
  void truncatedMisplacedAndForeignValuesAreCorrupt() {
    String value =
        String.valueOf(FieldValues.createValues(42, List.of("password")).get("password"));
    assertThat(
            FieldValues.parseValues(
                    Map.of("password", value.substring(0, 10), "privacy", value, "email", "text"))
                .values())
        .containsOnly(Response.CORRUPT_VALUE);
  }
}
