package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.spi.PartitionLog;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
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

  @Test
  void needsANewEpochOnceItsLedgerIsFull() throws Exception {
    try (MetadataStore metadata = new MetadataStore(site.getAddresses(), null);
        LedgerClient client = new LedgerClient(null)) {
      QueueMembership membership = clients.getFirst().refreshMembership();
      SiteRecord record =
          SiteRecord.decode(
              metadata
                  .read(SiteRecord.PATH, new Deadline("reading the site", TaskQueue.TIMEOUT))
                  .orElseThrow()
                  .data());
      PartitionLedgers ledgers =
          new PartitionLedgers(metadata, client, () -> membership, record, partition);
      BlockingWriter first = openWithLimit(ledgers, 2);
      first.commit("a");
      assertThat(first.getWriter().needsNewEpoch()).isFalse();
      first.commit("b");
      assertThat(first.getWriter().needsNewEpoch()).isTrue();

      BlockingWriter second = openWithLimit(ledgers, 2);
      second.commit("c");

      assertThat(second.getWriter().needsNewEpoch()).isFalse();
      assertThat(second.readTexts()).containsExactly("a", "b", "c");
    }
  }

  private BlockingWriter openWithLimit(PartitionLedgers ledgers, long maxEntryCount) {
    OwnerThread owner = new OwnerThread(site.getOwner());
    PartitionLog log =
        (position, onOpened, onFailure) ->
            owner.runBlocking(
                () ->
                    new LedgerWriter(
                        ledgers, ledgers.openNextEpoch(position), maxEntryCount, owner),
                onOpened,
                onFailure);
    return BlockingWriter.open(site.getOwner(), log, 1);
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
