package io.lineal.admin;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SiteMembershipAdminTest {
  @Test
  void siteIsAddedOnlyAfterAWaitingSiteWithALowerId() throws IOException {
    List<String> names = List.of("west", "east", "north");

    SiteMembershipAdmin.checkEarlierAdditions(1, Set.of(2), names, List.of("west"));
    SiteMembershipAdmin.checkEarlierAdditions(2, Set.of(1), names, List.of("west", "east"));
    assertThatIOException()
        .isThrownBy(
            () -> SiteMembershipAdmin.checkEarlierAdditions(2, Set.of(1), names, List.of("west")))
        .withMessageContaining("east has a lower id than north");
  }
}
