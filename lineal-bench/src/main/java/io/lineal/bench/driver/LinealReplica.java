package io.lineal.bench.driver;

import io.lineal.client.VersionedRecord;
import io.lineal.verify.NodeReplica;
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
}
