package io.lineal.store;

import io.lineal.protocol.Key;
import java.nio.ByteBuffer;

/**
 * The keys in RocksDB: a u64 generation, a u16 slot and the record's key. The integers are
 * big-endian, so that each generation sorts in {@link Key} order.
 */
final class StoredKeys {
  static final int GENERATION_BYTES = Long.BYTES;
  static final int PREFIX_BYTES = GENERATION_BYTES + Short.BYTES;

  private StoredKeys() {}

  static byte[] encode(long generation, int slot, byte[] key) {
    ByteBuffer storedKey = ByteBuffer.allocate(PREFIX_BYTES + key.length);
    putPrefix(storedKey, generation, slot);
    return storedKey.put(key).array();
  }

  static void putPrefix(ByteBuffer target, long generation, int slot) {
    target.putLong(generation).putShort((short) slot);
  }

  /** Returns the smallest key of {@code generation}, which no record has. */
  static byte[] encodeLowerBound(long generation) {
    return ByteBuffer.allocate(GENERATION_BYTES).putLong(generation).array();
  }

  static long decodeGeneration(byte[] storedKey) {
    return ByteBuffer.wrap(storedKey).getLong();
  }

  static Key decodeKey(byte[] storedKey) {
    return Key.copyOf(storedKey, PREFIX_BYTES, storedKey.length - PREFIX_BYTES);
  }
}
