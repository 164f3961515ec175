package io.lineal.cli;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A site that needs no rebuild, because it has ordered no write since its disks were copied. */
class IdleCopiesAfterAdditionTest extends DiskCopyFixture {
  IdleCopiesAfterAdditionTest() {
    super(/* siteCount= */ 2);
  }

  @Test
  void siteRegistersTheAddedSiteByItself() throws IOException {
    copyDisksAndAddSite();
    startWestOnCopies();

    runUntilOutputContains("Ready", "status", "--site", secured.getSite().name());
    runUntilOutputContains(
        "", "set", "user", "name=Ada", "--sites", "3", "--site", secured.getSite().name());
  }
}
