package io.lineal.queue;

import io.lineal.core.spi.PartitionLog;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The log contract on three real queue nodes. Each test has a partition of its own. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class QueueLogTest extends PartitionLogContract {
  private TestSite site;
  private List<QueueClient> clients;
  private int partition;

  @BeforeAll
  void startSite(@TempDir Path directory) throws Exception {
    site = new TestSite(directory, 3);
    site.startAll();
    clients = List.of(site.joinClient(), site.joinClient());
  }

  @BeforeEach
  void selectNextPartition() {
    partition++;
  }

  @AfterAll
  void stopSite() {
    site.close();
  }

  @Override
  protected LogDriver getDriver() {
    return site.getOwner();
  }

  @Override
  protected PartitionLog getLog(int replica) {
    return clients.get(replica).getLog(partition, site.getOwner());
  }
}
