package io.lineal.queue;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/**
 * The bookies to which one ledger is written. A majority of them commits an entry.
 *
 * @param membershipVersion the {@link QueueMembership#version} that it was taken from
 */
record Ensemble(long membershipVersion, List<String> bookieIds) {
  static final Ensemble NONE = new Ensemble(-1, List.of());

  /**
   * Q1: a writer with an old membership must not relocate a log back to a node that was drained.
   */
  boolean supersedes(Ensemble other) {
    return membershipVersion > other.membershipVersion && !bookieIds.equals(other.bookieIds);
  }

  static void write(DataOutput output, Ensemble ensemble) throws IOException {
    output.writeLong(ensemble.membershipVersion);
    MetadataEncoding.writeList(output, ensemble.bookieIds, DataOutput::writeUTF);
  }

  static Ensemble read(DataInput input) throws IOException {
    return new Ensemble(input.readLong(), MetadataEncoding.readList(input, DataInput::readUTF));
  }
}
