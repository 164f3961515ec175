package io.lineal.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.InvalidTokenException;
import io.lineal.client.SessionToken;
import io.lineal.protocol.Key;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A damaged session token must be refused, because it would weaken its user's reads. */
final class TokenFuzzTest {
  private final List<String> validTokens = createTokens();

  @Test
  void damagedTextIsRefusedOrEquivalent() {
    new Fuzzer(validTokens.stream().map(Samples::encodeText).toList())
        .runTarget(50_000, input -> parseToken(new String(input, ISO_8859_1)));
  }

  @Test
  void damagedEncodingIsRefusedOrEquivalent() {
    new Fuzzer(validTokens.stream().map(Base64.getUrlDecoder()::decode).toList())
        .runTarget(50_000, input -> parseToken(Base64.getUrlEncoder().encodeToString(input)));
  }

  private boolean parseToken(String text) {
    try {
      assertThat(SessionToken.parse(text).encode()).isIn(validTokens);
      return true;
    } catch (InvalidTokenException _) {
      return false;
    }
  }

  /** Returns tokens of every size, the overflowed one included. */
  private static List<String> createTokens() {
    List<String> tokens = new ArrayList<>();
    SessionToken token = SessionToken.createEmpty(7);
    for (int index = 0; index <= SessionToken.MAX_KEY_COUNT + 1; index++) {
      tokens.add(token.encode());
      token = token.withVersion(Key.of("user:" + index), index + 1L);
    }
    return tokens;
  }
}
