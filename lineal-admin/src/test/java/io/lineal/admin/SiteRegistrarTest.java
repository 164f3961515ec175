package io.lineal.admin;

import static io.lineal.admin.SiteRegistrar.needsRegistration;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.admin.SiteConnections.Members;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Whether a rebuild registers the configured site north, by the other sites' reports. */
class SiteRegistrarTest {
  private static final int NORTH = 2;
  private static final List<String> WITH_NORTH = List.of("west", "east", "north");
  private static final List<String> WITHOUT_NORTH = List.of("west", "east");

  @Test
  void activeSiteIsRegisteredOnlyUnderTheNameThatAPeerKnows() {
    Members members = new Members(new TreeSet<>(Set.of(0, 1, NORTH)), Set.of(), Set.of());
    List<List<String>> peerNames = List.of(WITHOUT_NORTH, WITH_NORTH);

    assertThat(needsRegistration(NORTH, "north", members, peerNames)).isTrue();
    assertThat(needsRegistration(NORTH, "south", members, peerNames)).isFalse();
  }

  @Test
  void siteThatWasNeverAddedIsNotRegistered() {
    Members members = new Members(new TreeSet<>(Set.of(0, 1)), Set.of(), Set.of(NORTH));

    assertThat(needsRegistration(NORTH, "north", members, List.of(WITH_NORTH))).isFalse();
  }

  @Test
  void formerSiteIsRegisteredOnlyIfNoPeerHasRemovedIt() {
    Members members = new Members(new TreeSet<>(Set.of(0, 1)), Set.of(NORTH), Set.of());

    assertThat(needsRegistration(NORTH, "north", members, List.of(WITH_NORTH))).isTrue();
    assertThat(needsRegistration(NORTH, "north", members, List.of(WITH_NORTH, WITHOUT_NORTH)))
        .isFalse();
  }
}
