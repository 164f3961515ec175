package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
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

  @Test
  @ExpectedToFail(
      value = "Bug 206: a log with 65,000 untrimmed epochs cannot be opened again",
      withExceptions = AssertionError.class)
  void chainOfManyEpochsFitsInZooKeeper() throws IOException {
    List<LedgerChain.Ledger> ledgers =
        LongStream.rangeClosed(1, 70_000)
            .mapToObj(epoch -> new LedgerChain.Ledger(epoch, epoch))
            .toList();

    assertThat(new LedgerChain(1, 1, ledgers, Ensemble.NONE).encode().length)
        .isLessThan(BinaryInputArchive.maxBuffer);
  }
}
