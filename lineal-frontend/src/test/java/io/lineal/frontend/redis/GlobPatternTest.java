package io.lineal.frontend.redis;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.StringLength;

final class GlobPatternTest {
  private static final List<Map.Entry<String, String>> GLOBS_AND_REGEXES =
      List.of(
          Map.entry("a", "a"),
          Map.entry("b", "b"),
          Map.entry("*", ".*"),
          Map.entry("?", "."),
          Map.entry("\\*", "\\*"),
          Map.entry("[b-c]", "[bc]"),
          Map.entry("[^a*]", "[^a*]"));

  @Provide
  Arbitrary<List<Map.Entry<String, String>>> elements() {
    return Arbitraries.of(GLOBS_AND_REGEXES).list().ofMaxSize(5);
  }

  @Property(seed = "1", tries = 5000)
  void agreesWithARegularExpression(
      @ForAll("elements") List<Map.Entry<String, String>> elements,
      @ForAll @Chars({'a', 'b', 'c', '*'}) @StringLength(max = 5) String suffix,
      @ForAll @IntRange(min = 55, max = 65) int prefixLength,
      @ForAll boolean hasPrefix) {
    // The prefix moves the elements across the boundary between two words of the automaton.
    String prefix = hasPrefix ? "a".repeat(prefixLength) : "";
    String text = prefix + suffix;
    String glob = prefix + elements.stream().map(Map.Entry::getKey).collect(Collectors.joining());
    String regex =
        prefix + elements.stream().map(Map.Entry::getValue).collect(Collectors.joining());
    assertThat(new GlobPattern(glob.getBytes(US_ASCII)).matches(text.getBytes(US_ASCII)))
        .isEqualTo(text.matches(regex));
  }
}
