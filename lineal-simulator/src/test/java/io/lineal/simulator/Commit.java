package io.lineal.simulator;

import io.lineal.protocol.Bytes;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A version with its origin. A rebuild can give a version a second successor (F8). */
final class Commit {
  static final Commit NEVER_EXISTED = new Commit(Version.NEVER_EXISTED, null, -1, 0, 0, 0, null);

  final Version version;
  final byte[] encodedFields;
  final @Nullable Commit previous;
  final int origin;
  final long sequence;
  final long commitMillis;

  /** The simulated time of the commit, which no node's clock affects. */
  final long commitNanos;

  /** Null if a drain, a rebuild or a takeover made the version. */
  final @Nullable Write write;

  /** The commit's own ID, and one for each reissue of its version. */
  final Set<MutationId> ids = new HashSet<>();

  /** G3: true for a tombstone that its master has given to the insert record. */
  boolean released;

  /** G3: true for a tombstone that a release covers. It is released if its successors are lost. */
  boolean coveredByRelease;

  /**
   * G3, G8: the last sequence at which the master may write the tombstone. It is 0 after the
   * master's own release, and the fence's base after one that a takeover logged.
   */
  long lastWritableSequence = Long.MAX_VALUE;

  /**
   * An origin and a sequence. Only in a takeover is {@code author} another site than the origin.
   */
  record MutationId(int origin, long sequence, int author) {}

  Commit(
      Version version,
      @Nullable Commit previous,
      int origin,
      long sequence,
      long commitMillis,
      long commitNanos,
      @Nullable Write write) {
    this.version = version;
    this.encodedFields = version.isPresent() ? version.encodeFields() : Bytes.EMPTY;
    this.previous = previous;
    this.origin = origin;
    this.sequence = sequence;
    this.commitMillis = commitMillis;
    this.commitNanos = commitNanos;
    this.write = write;
  }

  boolean hasId(int idOrigin, long idSequence) {
    return ids.stream().anyMatch(id -> id.origin() == idOrigin && id.sequence() == idSequence);
  }

  boolean isReissue() {
    return commitMillis == Long.MAX_VALUE;
  }

  /** Returns true if {@code other} is this commit or one that it builds on. */
  boolean descendsFrom(Commit other) {
    Commit commit = this;
    while (commit != null && commit.version.number() > other.version.number()) {
      commit = commit.previous;
    }
    return commit == other;
  }

  @Override
  public String toString() {
    return String.format(Locale.ROOT, "%s of %d:%d", version, origin, sequence);
  }
}
