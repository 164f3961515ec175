package io.lineal.frontend.service;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.protocol.Counters;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Operation;
import io.lineal.protocol.WriteRequest;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One connection's writes that set the same fields of a record, and have consecutive versions.
 *
 * <p>T2: a further such write may outlive its deadline if the chain began before that, and on the
 * condition of the chain's last version. Any other write with an effect fails that condition. One
 * without effect, such as the removal of an absent field, is not undone, because all fields of the
 * late write have existed since the chain began. Thread-safe.
 */
public final class WriteChain {
  private static final Set<Operation> OPERATIONS =
      Set.of(Operation.UPDATE, Operation.REPLACE, Operation.INCREMENT);

  /** Null while the chain is empty. */
  private @Nullable Long signature;

  private long lastVersion;
  private long firstResultNanos;
  private long lastStartNanos;

  /**
   * Returns {@code write} with the condition under which it may commit after {@code deadlineNanos},
   * or null if there is none. A chain that has made no progress for a timeout has none.
   */
  synchronized @Nullable Write findConditionalWrite(
      Write write, WriteRequest request, long deadlineNanos, long nowNanos) {
    if (signature == null
        || !signature.equals(findSignature(request))
        || firstResultNanos - deadlineNanos > 0
        || nowNanos - lastStartNanos > Limits.DEFAULT_TIMEOUT.toNanos()) {
      return null;
    }
    if (request.condition() == WriteRequest.UNCONDITIONAL) {
      return write.ifVersion(lastVersion);
    }
    // The last version has met IF_NO_OTHER_FIELD, and a write takes one condition.
    byte[] name = FieldCursor.atOnlyField(request.fields(), 0).copyName();
    return Write.increment(name, Counters.decodeField(request.fields(), 0)).ifVersion(lastVersion);
  }

  /** Extends, restarts or empties the chain. {@code result} is null if the write has failed. */
  synchronized void recordResult(
      WriteRequest request, @Nullable WriteResult result, long startNanos, long nowNanos) {
    Long newSignature = findSignature(request);
    if (result == null || !result.changed() || newSignature == null) {
      signature = null;
      return;
    }
    if (!newSignature.equals(signature) || result.version() != lastVersion + 1) {
      signature = newSignature;
      firstResultNanos = nowNanos;
    }
    lastVersion = result.version();
    lastStartNanos = startNanos;
  }

  /** Returns a hash of all but the values, or null for a write that no chain can have. */
  private static @Nullable Long findSignature(WriteRequest request) {
    if (!OPERATIONS.contains(request.operation())
        || request.expiry().setsTime()
        || (request.condition() != WriteRequest.UNCONDITIONAL
            && request.condition() != WriteRequest.IF_NO_OTHER_FIELD)) {
      return null;
    }
    HashStream64 stream = Hashing.komihash5_0().hashStream();
    stream.putString(request.operation().name()).putString(request.expiry().kind().name());
    stream.putLong(request.condition());
    for (FieldCursor field = new FieldCursor(request.fields(), 0); field.next(); ) {
      if (field.isRemoval()) {
        return null;
      }
      stream.putByteArray(field.copyName());
    }
    return stream.getAsLong();
  }
}
