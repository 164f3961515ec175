package io.lineal.protocol;

/** Maps keys to Redis Cluster hash slots, and slots to partitions. */
public final class Slots {
  public static final int COUNT = 16384;

  private static final int CRC16_XMODEM_POLYNOMIAL = 0x1021;
  private static final int CRC16_STEP_BYTES = 4;
  private static final char[] CRC16_TABLE = createCrc16Table();

  private Slots() {}

  /** Returns the slot of {@code key}, or of its hash tag if it has a non-empty one. */
  public static int computeSlot(byte[] key) {
    return computeSlot(key, key.length);
  }

  static int computeSlot(byte[] key, int length) {
    int tagStart = indexOf(key, '{', 0, length) + 1;
    int tagEnd = tagStart == 0 ? -1 : indexOf(key, '}', tagStart, length);
    int crc =
        tagEnd > tagStart ? computeCrc16(key, tagStart, tagEnd) : computeCrc16(key, 0, length);
    return crc % COUNT;
  }

  public static int getPartition(int slot, int partitionCount) {
    return slot * partitionCount / COUNT;
  }

  /** Returns the first slot of {@code partition}, or {@link #COUNT} for {@code partitionCount}. */
  public static int getFirstSlot(int partition, int partitionCount) {
    return (partition * COUNT + partitionCount - 1) / partitionCount;
  }

  /**
   * M4: returns the index, in the order of IDs, of the site that masters the keys of {@code
   * partition} that never existed, unless it is drained.
   */
  public static int getDefaultInsertSite(int partition, int siteCount) {
    return partition % siteCount;
  }

  private static int indexOf(byte[] key, char character, int fromIndex, int toIndex) {
    for (int index = fromIndex; index < toIndex; index++) {
      if (key[index] == character) {
        return index;
      }
    }
    return -1;
  }

  private static int computeCrc16(byte[] bytes, int fromIndex, int toIndex) {
    int crc = 0;
    int index = fromIndex;
    for (; index + CRC16_STEP_BYTES <= toIndex; index += CRC16_STEP_BYTES) {
      crc =
          getCrc16((crc >>> 8) ^ bytes[index], 3)
              ^ getCrc16(crc ^ bytes[index + 1], 2)
              ^ getCrc16(bytes[index + 2], 1)
              ^ getCrc16(bytes[index + 3], 0);
    }
    for (; index < toIndex; index++) {
      crc = ((crc << 8) & 0xffff) ^ getCrc16((crc >>> 8) ^ bytes[index], 0);
    }
    return crc;
  }

  /** Returns the CRC of the low byte of {@code value}, followed by {@code zeroCount} zero bytes. */
  private static int getCrc16(int value, int zeroCount) {
    return CRC16_TABLE[256 * zeroCount + (value & 0xff)];
  }

  private static char[] createCrc16Table() {
    char[] table = new char[256 * CRC16_STEP_BYTES];
    for (int index = 0; index < table.length; index++) {
      int crc = (index % 256) << 8;
      for (int bit = 0; bit < 8 * (1 + index / 256); bit++) {
        crc = (crc & 0x8000) == 0 ? crc << 1 : (crc << 1) ^ CRC16_XMODEM_POLYNOMIAL;
      }
      table[index] = (char) crc;
    }
    return table;
  }
}
