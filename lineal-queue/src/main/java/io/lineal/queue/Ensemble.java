package io.lineal.queue;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/**
 * The queue nodes to which one ledger is written. A majority of them commits an entry.
 *
 * @param membershipVersion the {@link QueueMembership#version} that it was taken from
 */
record Ensemble(long membershipVersion, List<String> queueNodeIds) {
  static final Ensemble NONE = new Ensemble(-1, List.of());

  /**
   * Returns true if a log on {@code other} should be relocated to this ensemble. Only a later
   * membership counts, or a writer with an old one could return the log to a drained node (Q1).
   */
  boolean supersedes(Ensemble other) {
    return membershipVersion > other.membershipVersion && !queueNodeIds.equals(other.queueNodeIds);
  }

  static void write(DataOutput output, Ensemble ensemble) throws IOException {
    output.writeLong(ensemble.membershipVersion);
    MetadataEncoding.writeList(output, ensemble.queueNodeIds, DataOutput::writeUTF);
  }

  static Ensemble read(DataInput input) throws IOException {
    return new Ensemble(input.readLong(), MetadataEncoding.readList(input, DataInput::readUTF));
  }
}
