package io.lineal.bench.workload;

import io.lineal.protocol.Slots;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Maps users to slots and slots to users, without visiting the users. A CRC is affine, so the slot
 * of a key is the XOR of one term for each byte of its user's number. A <b>block</b> is 65,536
 * consecutive users. Immutable.
 */
final class UserSlots {
  private static final int BLOCK_BITS = 16;
  private static final int BLOCK_SIZE = 1 << BLOCK_BITS;

  private final int userCount;
  private final int slotOfFirstUser;

  /** 256 terms for each byte of a user's number. */
  private final char[] terms = new char[Integer.BYTES << Byte.SIZE];

  /** The offsets in a block, grouped by the XOR of their terms, and ascending in each group. */
  private final char[] groupedOffsets = new char[BLOCK_SIZE];

  private final int[] groupStarts = new int[Slots.COUNT + 1];
  private final char[] indexesInGroup = new char[BLOCK_SIZE];

  UserSlots(Workload workload) {
    userCount = workload.recordCount();
    KeySpace keySpace = new KeySpace(workload.record());
    slotOfFirstUser = keySpace.createKey(0).getSlot();
    for (int index = 0; index < terms.length; index++) {
      long keyId = (index & 0xffL) << (Byte.SIZE * (index >> Byte.SIZE));
      terms[index] = (char) (keySpace.createKey(keyId).getSlot() ^ slotOfFirstUser);
    }
    for (int offset = 0; offset < BLOCK_SIZE; offset++) {
      indexesInGroup[offset] = (char) groupStarts[getGroup(offset) + 1]++;
    }
    Arrays.parallelPrefix(groupStarts, Integer::sum);
    for (int offset = 0; offset < BLOCK_SIZE; offset++) {
      groupedOffsets[groupStarts[getGroup(offset)] + indexesInGroup[offset]] = (char) offset;
    }
  }

  static int getBlock(int user) {
    return user >>> BLOCK_BITS;
  }

  int getBlockCount() {
    return getBlock(userCount - 1) + 1;
  }

  int getSlot(int user) {
    return slotOfFirstUser
        ^ getGroup(user)
        ^ terms[0x200 + (user >>> 16 & 0xff)]
        ^ terms[0x300 + (user >>> 24)];
  }

  /** Returns the number of lower users in the same block and slot. */
  int getIndexInGroup(int user) {
    return indexesInGroup[user & (BLOCK_SIZE - 1)];
  }

  /** Returns the number of users in {@code block} and {@code slot}. */
  int countUsers(int block, int slot) {
    int firstUser = block << BLOCK_BITS;
    int group = slot ^ getSlot(firstUser);
    int end = groupStarts[group + 1];
    while (end > groupStarts[group] && groupedOffsets[end - 1] >= userCount - firstUser) {
      end--;
    }
    return end - groupStarts[group];
  }

  /** Returns the users of {@code slot} in ascending order. */
  IntStream streamUsers(int slot) {
    IntStream.Builder users = IntStream.builder();
    for (int block = 0; block < getBlockCount(); block++) {
      int firstUser = block << BLOCK_BITS;
      int start = groupStarts[slot ^ getSlot(firstUser)];
      int end = start + countUsers(block, slot);
      for (int index = start; index < end; index++) {
        users.add(firstUser + groupedOffsets[index]);
      }
    }
    return users.build();
  }

  private int getGroup(int user) {
    return terms[user & 0xff] ^ terms[0x100 + (user >>> 8 & 0xff)];
  }
}
