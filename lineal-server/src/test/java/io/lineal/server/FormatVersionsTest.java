package io.lineal.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.lineal.protocol.FormatLevel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class FormatVersionsTest {
  private final Map<String, Integer> nodeVersions =
      new HashMap<>(FormatVersions.getVersions(FormatLevel.CURRENT));

  @Test
  void refusesAnOlderAndANewerVersionOfEachFormatAndAcceptsTheSame() {
    assertThat(nodeVersions).containsKeys("wire_protocol", "log_entry", "store", "queue_segment");
    FormatVersions.getVersions(FormatLevel.CURRENT)
        .forEach(
            (name, version) -> {
              for (int otherVersion : List.of(version - 1, version + 1)) {
                nodeVersions.put(name, otherVersion);
                assertThatIllegalStateException()
                    .isThrownBy(() -> FormatVersions.checkCompatible("west-1", nodeVersions))
                    .withMessageEndingWith(
                        "version of %s is %d here and %d there", name, version, otherVersion);
              }
              nodeVersions.put(name, version);
              assertThatCode(() -> FormatVersions.checkCompatible("west-1", nodeVersions))
                  .doesNotThrowAnyException();
            });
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
