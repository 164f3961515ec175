package io.lineal.bench.workload;

import io.lineal.protocol.Slots;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The keys of one generator's {@link Share}. It numbers the users about which the generator keeps
 * state with consecutive <b>rows</b>: first its own, then those of other shares whose reads it
 * {@linkplain HotReadSpread helps to send}. Time and memory follow the share. Immutable.
 */
public final class KeyOwnership {
  public static final int NO_ROW = -1;

  private final KeySpace keySpace;
  private final UserSlots userSlots;
  private final boolean isWhole;
  private final int firstSlot;
  private final int endSlot;
  private final int blockCount;

  /** For each own slot and each block, the row of its first user. */
  private final int[] firstRows;

  private final int ownUserCount;
  private final int[] foreignHotUsers;

  public KeyOwnership(Workload workload, Share share, int partitionCount) {
    keySpace = new KeySpace(workload.record());
    userSlots = new UserSlots(workload);
    isWhole = share.count() == 1;
    firstSlot = Slots.getFirstSlot(share.listPartitions(partitionCount).getFirst(), partitionCount);
    endSlot =
        Slots.getFirstSlot(share.listPartitions(partitionCount).getLast() + 1, partitionCount);
    blockCount = userSlots.getBlockCount();
    firstRows = new int[isWhole ? 0 : (endSlot - firstSlot) * blockCount];
    int rowCount = 0;
    for (int index = 0; index < firstRows.length; index++) {
      firstRows[index] = rowCount;
      rowCount += userSlots.countUsers(index % blockCount, firstSlot + index / blockCount);
    }
    ownUserCount = isWhole ? workload.recordCount() : rowCount;
    foreignHotUsers =
        new HotReadSpread(workload, share)
            .streamUsers(workload)
            .filter(user -> !ownsUser(user))
            .distinct()
            .sorted()
            .toArray();
  }

  public static KeyOwnership ofAllKeys(Workload workload) {
    return new KeyOwnership(workload, Share.WHOLE, 1);
  }

  public int getFirstSlot() {
    return firstSlot;
  }

  public int getEndSlot() {
    return endSlot;
  }

  public int getOwnUserCount() {
    return ownUserCount;
  }

  public int getRowCount() {
    return ownUserCount + foreignHotUsers.length;
  }

  public boolean ownsKey(long keyId) {
    return ownsSlot(keySpace.createKey(keyId).getSlot());
  }

  /** The same as {@link #ownsKey}, without creating the key. */
  public boolean ownsUser(int user) {
    return isWhole || ownsSlot(userSlots.getSlot(user));
  }

  /** Returns the row of {@code user}, or {@link #NO_ROW}. */
  public int findRow(int user) {
    if (isWhole) {
      return user;
    }
    int slot = userSlots.getSlot(user);
    if (ownsSlot(slot)) {
      return firstRows[(slot - firstSlot) * blockCount + UserSlots.getBlock(user)]
          + userSlots.getIndexInGroup(user);
    }
    int index = Arrays.binarySearch(foreignHotUsers, user);
    return index < 0 ? NO_ROW : ownUserCount + index;
  }

  public IntStream streamSlots() {
    return IntStream.range(firstSlot, endSlot);
  }

  /** Returns the users of {@code slot} in the order of their keys. */
  public IntStream streamUsers(int slot) {
    return userSlots.streamUsers(slot);
  }

  /** Returns the share's users in the order of their keys. */
  public IntStream streamUsers() {
    return streamSlots().flatMap(this::streamUsers);
  }

  private boolean ownsSlot(int slot) {
    return slot >= firstSlot && slot < endSlot;
  }
}
