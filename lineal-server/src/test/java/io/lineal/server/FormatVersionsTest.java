package io.lineal.server;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class FormatVersionsTest {
  private final Map<String, Integer> nodeVersions = new HashMap<>(FormatVersions.getVersions());

  @Test
  void acceptsEqualVersions() {
    assertThatCode(() -> FormatVersions.checkCompatible("west-1", nodeVersions))
        .doesNotThrowAnyException();
  }

  @Test
  void namesEachMismatch() {
    nodeVersions.put("log_entry", 99);
    nodeVersions.remove("store");
    nodeVersions.put("index", 7);

    assertThatIllegalStateException()
        .isThrownBy(() -> FormatVersions.checkCompatible("west-1", nodeVersions))
        .withMessageContaining("west-1")
        .withMessageMatching(".*log_entry is \\d+ here and 99 there.*")
        .withMessageMatching(".*store is \\d+ here and absent there.*")
        .withMessageContaining("index is absent here and 7 there");
  }
}
