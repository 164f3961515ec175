package io.lineal.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.IdempotencyStamp;
import io.lineal.protocol.Key;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class IdempotencyKeyTest {
  /** The example of RFC 9562, A.6, whose time is 2022-02-22T19:22:22Z. */
  private static final String EXAMPLE = "017F22E2-79B0-7CC3-98C4-DC0C0C07398F";

  private static final Write WRITE = Write.update(Map.of("a", "1", "b", "2"));

  @Test
  void readsTheCreationTimeOfBothForms() {
    assertThat(createStamp(EXAMPLE, WRITE).createdMillis()).isEqualTo(1_645_557_742_000L);
    assertThat(createStamp("1234:order:7", WRITE).createdMillis()).isEqualTo(1234);
  }

  @Test
  void generatesAVersion7UuidThatParsesToTheSameKey() {
    IdempotencyKey key = IdempotencyKey.generate();

    assertThat(UUID.fromString(key.toString()))
        .extracting(UUID::version, UUID::variant)
        .containsExactly(7, 2);
    assertThat(createLink(key.toString().toUpperCase(Locale.ROOT), WRITE))
        .isEqualTo(key.createLink(WRITE.toRequest(0, Key.of("k"), 0, 0)));
    assertThat(IdempotencyKey.generate()).isNotEqualTo(key);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "017F22E2-79B0-4CC3-98C4-DC0C0C07398F",
        EXAMPLE + "\n",
        "12:",
        "12:a b",
        "-12:a",
        "999999999999999:a"
      })
  void refusesAKeyWithoutAValidTime(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> IdempotencyKey.parse(text));
  }

  @Test
  void fingerprintCoversTheEffectAndNothingElse() {
    assertThat(createLink(EXAMPLE, WRITE.withSiteCount(2).withTimeout(Duration.ofSeconds(1))))
        .isEqualTo(createLink(EXAMPLE, WRITE));
    assertThat(
            Stream.of(
                    WRITE,
                    WRITE.ifVersion(1),
                    WRITE.withMasterSite(1),
                    WRITE.withExpiry(ExpiryChange.after(Duration.ofSeconds(1))),
                    Write.replace(Map.of("a", "1", "b", "2")),
                    Write.update(Map.of("a", "1", "b", "3")))
                .map(write -> createStamp(EXAMPLE, write).fingerprint()))
        .doesNotHaveDuplicates();
  }

  private static IdempotencyStamp createStamp(String text, Write write) {
    return requireNonNull(createLink(text, write).stamp());
  }

  private static WriteLink createLink(String text, Write write) {
    return IdempotencyKey.parse(text).createLink(write.toRequest(0, Key.of("k"), 0, 0));
  }
}
