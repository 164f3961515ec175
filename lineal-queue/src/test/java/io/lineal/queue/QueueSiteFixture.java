package io.lineal.queue;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Starts a queue site and its client for each test. */
abstract class QueueSiteFixture {
  static final NumberedEntries ENTRIES = new NumberedEntries(15_000);
  static final String SEGMENTS = ".*\\.segment";

  @TempDir Path directory;
  TestSite site;
  QueueClient client;

  @BeforeEach
  void startSite() throws Exception {
    site = new TestSite(directory, 3);
    site.startAll();
    client = site.joinClient();
  }

  @AfterEach
  void stopSite() {
    site.close();
  }
}
