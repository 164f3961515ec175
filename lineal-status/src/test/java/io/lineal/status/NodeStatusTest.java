package io.lineal.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeStatusTest {
  /** Fails if a component is renamed or removed. A new component needs no change here. */
  @Test
  void keepsEveryDocumentedMember() throws IOException {
    String documented = Files.readString(Path.of("src/test/resources/node-status.json"));

    String written = NodeStatus.parseJson(documented).toJson();

    assertContains(
        StatusJson.parse(written, JsonNode.class),
        StatusJson.parse(documented, JsonNode.class),
        "");
  }

  @Test
  void readsAStoppedReplica() throws IOException {
    ReplicaReport replica = ReplicaReport.createStopped(3, "the disk is full");

    assertThat(StatusJson.parse(StatusJson.format(replica), ReplicaReport.class))
        .isEqualTo(replica);
  }

  @Test
  void acceptsUnknownMembersAndAbsentLists() throws IOException {
    NodeStatus status =
        NodeStatus.parseJson(
            """
        {"node": "eu-1", "added": 1, "replicas": [{"partition": 4, "added": 2}]}""");

    assertThat(status.queueNodes()).isEmpty();
    assertThat(status.replicas().getFirst().status().partition()).isEqualTo(4);
    assertThat(status.replicas().getFirst().status().prefixes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "null", "[]", "{}", "{\"error\": \"unauthorized\"}"})
  void rejectsOtherDocuments(String json) {
    assertThatThrownBy(() -> NodeStatus.parseJson(json)).isInstanceOf(IOException.class);
  }

  private static void assertContains(JsonNode actual, JsonNode expected, String path) {
    if (expected.isObject()) {
      expected.forEachEntry(
          (name, value) -> assertContains(actual.path(name), value, path + "/" + name));
    } else if (expected.isArray() && !expected.isEmpty()) {
      for (int index = 0; index < expected.size(); index++) {
        assertContains(actual.path(index), expected.get(index), path + "/" + index);
      }
    } else {
      assertThat((Object) actual).as(path).isEqualTo(expected);
    }
  }
}
