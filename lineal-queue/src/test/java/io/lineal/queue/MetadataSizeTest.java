package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.jute.BinaryInputArchive;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.quorum.Leader.Proposal;
import org.apache.zookeeper.txn.SetDataTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

final class MetadataSizeTest {
  @Test
  void keepsOnlyTheLastMegabytesOfTransactionsInMemory(@TempDir Path directory) throws IOException {
    EmbeddedZooKeeper.setProperties(null);
    ZooKeeperFiles files = new ZooKeeperFiles(directory);
    ZooKeeperStorage storage = new ZooKeeperStorage(files, _ -> {});
    ZooKeeperDatabase database =
        new ZooKeeperDatabase(storage, files, () -> new QueueNodeIdentity(TestSite.SITE, "node"));

    for (long zxid = 1; zxid <= 20; zxid++) {
      database.addCommittedProposal(
          new Request(
              new TxnHeader(1, 1, zxid, 0, ZooDefs.OpCode.setData),
              new SetDataTxn("/placement", new byte[1 << 20], 1),
              null));
    }

    assertThat(database.getCommittedLog())
        .map(Proposal::getZxid)
        .containsExactly(13L, 14L, 15L, 16L, 17L, 18L, 19L, 20L);
    assertThat(database.getminCommittedLog()).isEqualTo(13);
    storage.close();
  }

  /** Returns a chain whose ledgers have 1 to 100 entries, with an empty epoch after some. */
  private static LedgerChain createChain(int ledgerCount, Ensemble ensemble) {
    SplittableRandom random = new SplittableRandom(1);
    List<LedgerChain.Ledger> ledgers =
        Stream.iterate(
                new LedgerChain.Ledger(1, 1, 0),
                last ->
                    new LedgerChain.Ledger(
                        last.epoch() + random.nextInt(1, 3),
                        last.startPosition() + random.nextInt(1, 101),
                        0))
            .limit(ledgerCount)
            .toList();
    return new LedgerChain(1, 1, ledgers, ensemble, 0);
  }

  @Test
  void opensALogOfManyEpochs(@TempDir Path directory) throws Exception {
    try (TestSite site = new TestSite(directory, 1);
        MetadataStore metadata = new MetadataStore(site.getAddresses(), TestSite.SITE, null)) {
      site.startAll();
      QueueClient client = site.joinClient();
      LedgerChain chain = createChain(70_000, client.refreshMembership().getEnsemble(0));
      metadata.compareAndSet(
          new SiteRecord(TestSite.IDENTITY, client.getQueueId()).getLogsPath() + "/0",
          MetadataStore.ABSENT,
          chain.encode(),
          new Deadline("storing the chain", TaskQueue.TIMEOUT));

      BlockingWriter writer = site.open(client, 0);
      writer.commit("a");

      assertThat(writer.getCommittedPosition())
          .isEqualTo(chain.ledgers().getLast().startPosition());
    }
  }

  @Test
  void readsAChainOfTheFirstVersion() throws IOException {
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    output.writeByte(1);
    output.writeLong(7);
    output.writeLong(2);
    output.writeInt(2);
    LongStream.of(3, 1, 5, 9).forEach(output::writeLong);
    Ensemble.write(output, Ensemble.NONE);

    assertThat(LedgerChain.decode(output.toByteArray()))
        .isEqualTo(
            new LedgerChain(
                7,
                2,
                List.of(new LedgerChain.Ledger(3, 1, 0), new LedgerChain.Ledger(5, 9, 0)),
                Ensemble.NONE,
                0));
  }

  @Test
  @ExpectedToFail(
      value = "Bug 206: a log with about 500,000 untrimmed epochs cannot be opened again",
      withExceptions = AssertionError.class)
  void chainOfManyEpochsFitsInZooKeeper() throws IOException {
    assertThat(createChain(700_000, Ensemble.NONE).encode().length)
        .isLessThan(BinaryInputArchive.maxBuffer);
  }
}
