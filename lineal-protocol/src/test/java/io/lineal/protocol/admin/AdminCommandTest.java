package io.lineal.protocol.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;

class AdminCommandTest {
  private static final List<String> DOCUMENTED_COMMANDS =
      List.of(
          "list-nodes",
          "add-storage-node 7 eu-7 host 1 2 3 4 /data",
          "drain-storage-node eu-7",
          "remove-storage-node eu-7",
          "add-queue-node host 1 2 3 4 5",
          "add-queue-node host 1 2 3 4 5 2",
          "drain-queue-group 2",
          "drain-queue-node host:1",
          "remove-queue-node host:1",
          "register-site 3 eu",
          "unregister-site 3",
          "set-cluster-id -9000000000",
          "retire-site 1,0,3",
          "drain-site",
          "undrain-site",
          "confirm-site",
          "close-for-restore",
          "check-takeover west east",
          "rebuild-site",
          "remove-site",
          "add-site 3",
          "take-over-sites eu us",
          "start-load",
          "start-restore",
          "finish-restore",
          "set-prefix user: eu",
          "remove-prefix user:",
          "rebuild-replica 2");

  @ParameterizedTest
  @FieldSource("DOCUMENTED_COMMANDS")
  void formatsTheWordsThatItParsed(String line) {
    assertThat(parseLine(line).toWords()).isEqualTo(List.of(line.split(" ", -1)));
  }

  @Test
  void parsesEveryType() {
    List<Class<?>> types =
        Stream.of(MembershipCommand.class, ReplicaCommand.class)
            .flatMap(type -> Stream.of(type.getPermittedSubclasses()))
            .toList();

    assertThat(
            DOCUMENTED_COMMANDS.stream()
                .<Class<?>>map(line -> parseLine(line).getClass())
                .distinct())
        .containsExactlyInAnyOrderElementsOf(types);
  }

  @Test
  void readsArgumentsInTheDocumentedOrder() {
    assertThat(parseLine("add-storage-node 7 eu-7 host 1 2 3 4 /data"))
        .hasToString(
            "AddStorageNode[id=7, name=eu-7, host=host, nativePort=1, httpPort=2, respPort=3, respPortCount=4, dataDirectory=/data]");
    assertThat(parseLine("add-queue-node host 1 2 3 4 5"))
        .hasToString(
            "AddQueueNode[host=host, bookiePort=1, zookeeperPort=2, quorumPort=3, electionPort=4, repairPort=5, group=1]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "list | the admin command is unknown",
        "drain-site now | drain-site has 1 arguments; expected 0",
        "set-prefix user: | set-prefix has 1 arguments; expected more",
        "take-over-sites | take-over-sites has 0 arguments; expected more",
        "rebuild-replica two | argument 1 of rebuild-replica is 'two'",
        "add-site 16 | the site ID"
      })
  void rejectsInvalidWords(String line, String message) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseLine(line))
        .withMessageContaining(message);
  }

  @Test
  void rejectsNoWords() {
    assertThatIllegalArgumentException().isThrownBy(() -> AdminCommand.parse(List.of()));
  }

  private static AdminCommand parseLine(String line) {
    return AdminCommand.parse(List.of(line.split(" ", -1)));
  }
}
