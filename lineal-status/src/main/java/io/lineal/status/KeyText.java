package io.lineal.status;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.lineal.protocol.Key;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** A key in a JSON document: {@code key} if it is UTF-8, else {@code keyBase64}. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record KeyText(@Nullable String key, @Nullable String keyBase64) {
  public static KeyText of(Key key) {
    String text = new String(key.getBytes(), UTF_8);
    return Arrays.equals(text.getBytes(UTF_8), key.getBytes())
        ? new KeyText(text, null)
        : new KeyText(null, Base64.getEncoder().encodeToString(key.getBytes()));
  }

  public Key toKey() {
    return key == null
        ? Key.wrap(Base64.getDecoder().decode(requireNonNull(keyBase64)))
        : Key.of(key);
  }
}
