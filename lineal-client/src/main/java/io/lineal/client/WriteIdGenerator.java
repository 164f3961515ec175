package io.lineal.client;

import io.lineal.protocol.Bytes;
import java.security.SecureRandom;

/** T1: unpredictable write IDs, drawn in batches because each call to the source takes a lock. */
final class WriteIdGenerator {
  private final SecureRandom random = new SecureRandom();
  private final byte[] batch = new byte[64 * Long.BYTES];
  private int offset;

  synchronized long generateId() {
    if (offset == 0) {
      random.nextBytes(batch);
      offset = batch.length;
    }
    offset -= Long.BYTES;
    return Bytes.getLong(batch, offset);
  }
}
