package io.lineal.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** {@code site rebuild} of a site whose disk copies are older than another site's addition. */
class RebuildAfterAdditionTest extends DiskCopyFixture {
  RebuildAfterAdditionTest() {
    super(/* siteCount= */ 1);
  }

  @Test
  void rebuildRegistersTheAddedSite() throws IOException {
    String westName = secured.getSite().name();
    copyDisksAndAddSite();
    runUntilOutputContains("", "set", "user", "name=Ada", "--sites", "2", "--site", westName);
    startWestOnCopies();
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(secured.runCommand("site", "status", "--site", westName).output())
                    .contains("LOST"));

    secured.runCommand("site", "rebuild", "--site", westName, "--wait", "4m").assertSuccess();

    runUntilOutputContains("Ada", "get", "user", "--site", westName);
  }
}
