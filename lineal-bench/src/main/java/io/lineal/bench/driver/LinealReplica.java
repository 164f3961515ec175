package io.lineal.bench.driver;

import io.lineal.client.VersionedRecord;
import io.lineal.protocol.SlotDigests;
import io.lineal.verify.NodeReplica;
import java.util.BitSet;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Presents one storage node's replica to the benchmark. */
record LinealReplica(NodeReplica replica) implements ReplicaScanner {
  @Override
  public String getName() {
    return replica.getName();
  }

  @Override
  public void scanRecords(Consumer<VersionedRecord> consumer) {
    replica.scanRecords(consumer);
  }

  @Override
  public void scanRecords(BitSet slots, Consumer<VersionedRecord> consumer) {
    replica.scanRecords(slots, consumer);
  }

  /** A node refuses if its cluster is at the previous format level. */
  @Override
  public Optional<SlotDigests> computeDigests(String keyPrefix) {
    String id = UUID.randomUUID().toString();
    try {
      SlotDigests digests = null;
      while (digests == null) {
        digests = replica.continueSlotDigests(id, keyPrefix, Integer.MAX_VALUE).join().digests();
      }
      return Optional.of(digests);
    } catch (CompletionException e) {
      if (NodeReplica.isPermanent(e)) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
