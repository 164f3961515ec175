package io.lineal.check.verify;

import io.lineal.check.history.Call;
import io.lineal.check.history.Request;
import io.lineal.check.history.Request.Operation;
import io.lineal.check.history.Response.Outcome;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The committed writes of one key in version order, as far as its calls reveal them.
 *
 * <p>Versions have no gaps (C5). An acknowledged write reports its version. Every other version
 * must belong to an indeterminate write: a read may name which, and otherwise real time limits the
 * candidates. No search over orders is needed.
 */
final class Timeline {
  /** An indeterminate write, and the versions that it can hold, inclusive. */
  record Candidate(Call write, long minVersion, long maxVersion) {
    boolean canHoldVersion(long version) {
      return minVersion <= version && version <= maxVersion;
    }
  }

  private final List<Call> calls;
  private final List<Call> versionedCalls;
  private final NavigableMap<Long, Call> writes = new TreeMap<>();
  private final Map<Long, Candidate> unresolved = new LinkedHashMap<>();
  private final Map<Long, Candidate> resolved = new TreeMap<>();

  /** {@code calls} all have the same key. */
  Timeline(List<Call> calls) {
    this.calls = calls;
    versionedCalls =
        calls.stream()
            .filter(Call::hasVersion)
            .sorted(Comparator.comparingLong(Call::getVersion).thenComparingLong(Call::endNanos))
            .toList();
    for (Call call : calls) {
      if (call.isAcknowledgedWrite()) {
        writes.putIfAbsent(call.getVersion(), call);
      } else if (call.isIndeterminateWrite()) {
        unresolved.put(call.id(), createCandidate(call));
      }
    }
    versionedCalls.forEach(this::resolveWriter);
  }

  List<Call> getCalls() {
    return calls;
  }

  /** Returns the calls that reported a version, in version order. */
  List<Call> getVersionedCalls() {
    return versionedCalls;
  }

  long getMaxVersion() {
    return versionedCalls.isEmpty() ? 0 : versionedCalls.getLast().getVersion();
  }

  /** Returns the writes whose version is known, by version. */
  NavigableMap<Long, Call> getWrites() {
    return writes;
  }

  /** Returns the indeterminate writes whose version a read revealed, by version. */
  Map<Long, Candidate> getResolvedCandidates() {
    return resolved;
  }

  /** Returns the indeterminate writes of unknown version that can hold {@code version}. */
  List<Candidate> findCandidates(long version) {
    return unresolved.values().stream()
        .filter(candidate -> candidate.canHoldVersion(version))
        .toList();
  }

  /** Returns whether the record is present at {@code version}, if the known writes determine it. */
  Optional<Boolean> findPresence(long version) {
    long contentVersion = skipMoves(version);
    return contentVersion == 0
        ? Optional.of(false)
        : Optional.ofNullable(writes.get(contentVersion))
            .map(write -> write.request().operation() != Operation.DELETE);
  }

  private Candidate createCandidate(Call write) {
    long minVersion = 1;
    long maxVersion = Long.MAX_VALUE;
    boolean hasDeadline = write.response().outcome() == Outcome.UNKNOWN;
    for (Call other : versionedCalls) {
      if (other.endNanos() < write.startNanos()) {
        minVersion = Math.max(minVersion, other.getVersion() + 1);
      } else if (hasDeadline
          && other.startNanos() > write.endNanos()
          && other.request().isLinearizable()) {
        maxVersion =
            Math.min(maxVersion, other.getVersion() - (other.isAcknowledgedWrite() ? 1 : 0));
      }
    }
    long condition = write.request().condition();
    return condition < 0
        ? new Candidate(write, minVersion, maxVersion)
        : new Candidate(
            write, Math.max(minVersion, condition + 1), Math.min(maxVersion, condition + 1));
  }

  /**
   * A move takes a version without changing the writer field, so that field identifies a version's
   * write only if the version cannot be a move.
   */
  private void resolveWriter(Call read) {
    Long writerId = read.response().fields().get(Request.WRITER_FIELD);
    Candidate candidate = writerId == null ? null : unresolved.get(writerId);
    if (candidate == null) {
      return;
    }
    long version = skipMoves(read.getVersion());
    if (!writes.containsKey(version)
        && findCandidates(version).stream().noneMatch(other -> isMove(other.write()))) {
      unresolved.remove(writerId);
      resolved.put(version, candidate);
      writes.put(version, candidate.write());
    }
  }

  private long skipMoves(long version) {
    long result = version;
    while (isMove(writes.get(result))) {
      result--;
    }
    return result;
  }

  private static boolean isMove(@Nullable Call write) {
    return write != null && write.request().operation() == Operation.MOVE;
  }
}
