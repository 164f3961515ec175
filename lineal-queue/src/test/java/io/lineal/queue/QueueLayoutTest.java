package io.lineal.queue;

import static io.lineal.queue.QueuePlannerTest.createNodes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A layout is written as the host number of each node. */
final class QueueLayoutTest {
  @ParameterizedTest
  @ValueSource(strings = {"0", "000", "0012", "00000", "00001", "01201", "000112", "0001112"})
  void acceptsANewSite(String layout) {
    assertThatCode(
            () -> QueueLayout.checkNewSite(ConfiguredNodes.createSingleGroup(parseLayout(layout))))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"00012", "000012", "0000112", "0000123"})
  void refusesANewSite(String layout) {
    assertThatThrownBy(
            () -> QueueLayout.checkNewSite(ConfiguredNodes.createSingleGroup(parseLayout(layout))))
        .isInstanceOf(QueueMismatchException.class)
        .hasMessageContaining("host host-0 would have");
  }

  @ParameterizedTest
  @CsvSource({"01200,false", "01201,true", "000012,false", "000120,false", "0000121,true"})
  void checksTheAdditionOfTheLastNode(String layout, boolean isAccepted) {
    List<QueueNodeAddress> nodes = parseLayout(layout);
    QueueMembership current =
        QueueMembership.createInitial(1, nodes.subList(0, nodes.size() - 1), 1);

    assertChange(current, current.addNode(nodes.getLast()), isAccepted);
  }

  @ParameterizedTest
  @CsvSource({"000121,false", "001120,true", "000120,true", "00012,true", "0000121,false"})
  void checksTheDrainOfTheLastNode(String layout, boolean isAccepted) {
    List<QueueNodeAddress> nodes = parseLayout(layout);
    QueueMembership current = QueueMembership.createInitial(1, nodes, 1);

    assertChange(current, current.drainNode(nodes.getLast().getQueueNodeId()), isAccepted);
  }

  /** {@code node list} and {@code node remove} change no layout. */
  @Test
  void acceptsTheUnchangedLayoutOfAnExistingSite() {
    QueueMembership current = QueueMembership.createInitial(1, parseLayout("00012"), 1);

    assertChange(current, current, /* isAccepted= */ true);
  }

  private static void assertChange(
      QueueMembership current, QueueMembership next, boolean isAccepted) {
    if (isAccepted) {
      assertThat(QueueLayout.checkChange(current, next)).isEqualTo(next);
    } else {
      assertThatThrownBy(() -> QueueLayout.checkChange(current, next))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("host host-0 would have");
    }
  }

  private static List<QueueNodeAddress> parseLayout(String layout) {
    return createNodes(layout.chars().map(Character::getNumericValue).toArray());
  }
}
