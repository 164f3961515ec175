package io.lineal.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RestorePassTest {
  @Test
  void siteThatWasTakenOverMastersNoRecord() {
    List<String> oldNames = List.of("south", "east", "west", "north");
    List<String> newNames = List.of("west", "east", "south");

    assertThat(RestorePass.mapMasterSites(oldNames, newNames, Set.of()))
        .containsExactly(2, 1, 0, 0);
    assertThat(RestorePass.mapMasterSites(oldNames, newNames, Set.of(1)))
        .containsExactly(2, 2, 0, 2);
  }
}
