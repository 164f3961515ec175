package io.lineal.server.placement;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * What routing and the coordinator need to know about one replica.
 *
 * @param healthy H1: false while it makes no progress
 * @param checkpointed true if its own disk has a checkpoint to restart from
 */
public record ReplicaState(
    int partition,
    boolean leader,
    long epoch,
    boolean readable,
    boolean healthy,
    boolean checkpointed) {
  /** Returns the state of a replica that is starting, stopped or unreachable. */
  public static ReplicaState createUnavailable(int partition) {
    return new ReplicaState(partition, false, 0, false, false, false);
  }

  public ReplicaState markUnhealthy() {
    return new ReplicaState(partition, leader, epoch, readable, false, checkpointed);
  }

  static void write(DataOutput output, ReplicaState state) throws IOException {
    output.writeShort(state.partition);
    output.writeBoolean(state.leader);
    output.writeLong(state.epoch);
    output.writeBoolean(state.readable);
    output.writeBoolean(state.healthy);
    output.writeBoolean(state.checkpointed);
  }

  static ReplicaState read(DataInput input) throws IOException {
    return new ReplicaState(
        input.readUnsignedShort(),
        input.readBoolean(),
        input.readLong(),
        input.readBoolean(),
        input.readBoolean(),
        input.readBoolean());
  }
}
