package io.lineal.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class HostPortTest {
  @ParameterizedTest
  @CsvSource({
    "app_store_1:7000, app_store_1, 7000",
    "' 1st.example.:1 ', 1st.example., 1",
    "[::1]:65535, ::1, 65535",
    "127.0.0.1:7000, 127.0.0.1, 7000"
  })
  void parsesAnAddress(String text, String host, int port) {
    assertThat(HostPort.parse(text)).isEqualTo(new HostPort(host, port));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "a",
        "a:",
        ":1",
        "a:0",
        "a:65536",
        "a:-1",
        "::1",
        "[a]:1",
        "a b:1",
        "u@a:1",
        "http://a:1",
        "a:1/b",
        "a:1,b:2"
      })
  void refusesAnInvalidAddress(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> HostPort.parse(text));
  }

  @Property(seed = "1", tries = 200)
  void parsesItsOwnTextForm(
      @ForAll("createHosts") String host, @ForAll @IntRange(min = 1, max = 65_535) int port) {
    HostPort address = new HostPort(host, port);
    assertThat(HostPort.parse(address.toString())).isEqualTo(address);
  }

  @Provide
  Arbitrary<String> createHosts() {
    return Arbitraries.oneOf(
        Arbitraries.strings().alpha().numeric().withChars("._-").ofMinLength(1).ofMaxLength(253),
        Arbitraries.integers()
            .between(0, 0xffff)
            .map(group -> "fd00::" + Integer.toHexString(group)));
  }
}
