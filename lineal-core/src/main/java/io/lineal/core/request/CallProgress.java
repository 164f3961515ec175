package io.lineal.core.request;

import static io.lineal.protocol.RecordFormat.HEADER_BYTES;

import io.lineal.protocol.Counters;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.Arrays;

/**
 * What is known about the outcome of a {@link Call}. That of a write only advances, in the order
 * below.
 */
sealed interface CallProgress {
  /** The progress of a read, or of a write that is not known to have committed. */
  enum Confirmation implements CallProgress {
    NONE,

    /** R2, R4: a fence check or a barrier that started after the request arrived has succeeded. */
    BY_OWN_QUEUE,

    /** R4: a remote master has confirmed that this site's copy is the latest version. */
    BY_REMOTE_MASTER
  }

  /**
   * R7: this site has applied every mutation of the key that {@code site} had ordered when the read
   * arrived. {@code masterMillis} is that site's expiry clock.
   */
  record BatchValidation(int site, long membershipHash, long masterMillis)
      implements CallProgress {}

  /**
   * T5: the answer to a write that takes no version, which is held until enough other sites have
   * the version in {@code header}.
   */
  record LocalRejection(Status status, byte[] header, int tag) implements CallProgress {}

  /** R2: a remote master's acknowledgement, which is held until this site has applied the write. */
  record RemoteCommit(byte[] record, int affectedCount) implements CallProgress {}

  /**
   * T5: the reply to a write that this site has committed, which is held until enough other sites
   * have. {@code record} is a header, and for an increment also its field.
   */
  record LocalCommit(byte[] record, int affectedCount) implements CallProgress {
    /** Takes the header from the start of {@code record}. */
    static LocalCommit create(WriteRequest write, byte[] record, long result) {
      if (write.operation() != Operation.INCREMENT) {
        return new LocalCommit(Arrays.copyOf(record, HEADER_BYTES), (int) result);
      }
      byte[] name = FieldCursor.atOnlyField(write.fields(), 0).copyName();
      return new LocalCommit(
          RecordFormat.withOnlyFields(record, Counters.encodeField(name, result)), 0);
    }
  }
}
