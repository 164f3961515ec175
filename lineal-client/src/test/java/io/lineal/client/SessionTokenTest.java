package io.lineal.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

final class SessionTokenTest {
  record Observation(Key key, long version) {}

  @Provide
  Arbitrary<List<Observation>> generateHistory() {
    return Combinators.combine(
            Arbitraries.integers().between(0, 150), Arbitraries.longs().greaterOrEqual(1))
        .as((index, version) -> new Observation(Key.of("user:" + index), version))
        .list()
        .ofMaxSize(600);
  }

  @Property(seed = "1", tries = 200)
  void restoredTokenNeverAllowsOlderRead(@ForAll("generateHistory") List<Observation> history) {
    SessionToken token = SessionToken.createEmpty(1);
    Map<Key, Long> highestVersions = new HashMap<>();
    for (Observation observation : history) {
      // An unlisted key is read at LATEST, which returns at least the highest version seen.
      long highest = highestVersions.merge(observation.key(), observation.version(), Math::max);
      boolean listed = token.getVersion(observation.key()) != 0;
      token = token.withVersion(observation.key(), listed ? observation.version() : highest);
    }
    SessionToken restored = SessionToken.parse(token.encode());

    assertThat(restored.isOverflowed())
        .isEqualTo(highestVersions.size() > SessionToken.MAX_KEY_COUNT);
    assertThat(restored.encode()).isEqualTo(token.encode()).matches("[A-Za-z0-9_-]{1,1400}");
    highestVersions.forEach(
        (key, version) -> {
          ReadOptions options = restored.constrainRead(key, ReadOptions.DEFAULT);
          assertThat(options.level() == ReadLevel.LATEST || options.minVersion() == version)
              .isTrue();
        });
  }

  @Property(seed = "2", tries = 300)
  void flippedBitIsDetected(
      @ForAll("generateHistory") List<Observation> history,
      @ForAll @IntRange(max = 9999) int bitIndex) {
    SessionToken token = SessionToken.createEmpty(1);
    for (Observation observation : history) {
      token = token.withVersion(observation.key(), observation.version());
    }
    byte[] bytes = Base64.getUrlDecoder().decode(token.encode());
    bytes[bitIndex / 8 % bytes.length] ^= (byte) (1 << (bitIndex % 8));
    assertInvalid(Base64.getUrlEncoder().withoutPadding().encodeToString(bytes));
  }

  @Property(seed = "3")
  void arbitraryTextIsRejected(@ForAll String text, @ForAll byte[] bytes) {
    assertInvalid(text);
    assertInvalid(Base64.getUrlEncoder().encodeToString(bytes));
  }

  @Example
  void truncatedTokenIsRejected() {
    String text = SessionToken.createEmpty(1).withVersion(Key.of("user:1"), 3).encode();
    for (int length = 0; length < text.length(); length++) {
      assertInvalid(text.substring(0, length));
    }
  }

  @Example
  void higherMinVersionOfCallerIsKept() {
    Key key = Key.of("user:1");
    ReadOptions options = ReadOptions.ANY.withMinVersion(9);
    assertThat(SessionToken.createEmpty(1).withVersion(key, 3).constrainRead(key, options))
        .isEqualTo(options);
  }

  /** Tokens outlive processes in cookies, so neither the layout nor the hash may change. */
  @Example
  void formatIsStable() {
    assertThat(SessionToken.createEmpty(77).withVersion(Key.of("user:1"), 3).encode())
        .isEqualTo("AQBNAAAAAAAAAD47NRPoBYKbAwAAAAAAAACSZx1T");
  }

  private static void assertInvalid(String text) {
    assertThatThrownBy(() -> SessionToken.parse(text)).isInstanceOf(InvalidTokenException.class);
  }

  @Example
  void listOfTokensHasTheHighestVersionOfEachKey() {
    Key account = Key.of("account");
    Key friend = Key.of("friend");
    SessionToken start = SessionToken.createEmpty(7).withVersion(account, 1);
    String changed = start.withVersion(account, 2).encode();
    String slow = start.withVersion(friend, 5).encode();

    for (String list : List.of(changed + "," + slow, slow + ", " + changed)) {
      SessionToken merged = SessionToken.parse(list);
      assertThat(merged.getVersion(account)).isEqualTo(2);
      assertThat(merged.getVersion(friend)).isEqualTo(5);
      assertThat(merged.isOverflowed()).isFalse();
    }
  }

  @Example
  void listOfTokensOmitsAKeyThatOneOfThemMayHaveEvicted() {
    Key account = Key.of("account");
    SessionToken old = SessionToken.createEmpty(7).withVersion(account, 1);
    SessionToken overflowed = old.withVersion(account, 2);
    for (int index = 0; index < SessionToken.MAX_KEY_COUNT; index++) {
      overflowed = overflowed.withVersion(Key.of("friend:" + index), 1);
    }

    for (List<SessionToken> list : List.of(List.of(old, overflowed), List.of(overflowed, old))) {
      SessionToken merged = SessionToken.parse(list.get(0).encode() + "," + list.get(1).encode());
      assertThat(merged.constrainRead(account, ReadOptions.DEFAULT)).isEqualTo(ReadOptions.LATEST);
    }
  }

  @Example
  void listOfTokensOfTwoClustersIsRefused() {
    String list = SessionToken.createEmpty(7).encode() + "," + SessionToken.createEmpty(8).encode();

    assertThatThrownBy(() -> SessionToken.parse(list)).hasMessageContaining("several clusters");
  }
}
