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

  /** The {@code preflight} of 0.2.1 allows a rollback only if a node reports exactly these. */
  @Test
  void previousLevelHasTheVersionsOfThePreviousRelease() {
    Map<String, Integer> released =
        Map.ofEntries(
            Map.entry("checkpoint", 5),
            Map.entry("data_directory", 2),
            Map.entry("feed_position", 2),
            Map.entry("log_entry", 5),
            Map.entry("node_message", 3),
            Map.entry("peer_message", 5),
            Map.entry("placement", 4),
            Map.entry("queue_disk_registry", 1),
            Map.entry("queue_entry", 2),
            Map.entry("queue_identity", 1),
            Map.entry("queue_ledger_chain", 2),
            Map.entry("queue_ledger_protocol", 2),
            Map.entry("queue_membership", 1),
            Map.entry("queue_repair_protocol", 3),
            Map.entry("queue_segment", 2),
            Map.entry("queue_site_record", 1),
            Map.entry("queue_start_registry", 1),
            Map.entry("session_token", 1),
            Map.entry("store", 2),
            Map.entry("wire_protocol", 5));

    assertThat(FormatVersions.getVersions(FormatLevel.PREVIOUS)).isEqualTo(released);
    assertThatCode(() -> FormatVersions.checkCompatible("west-1", released))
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
