package io.lineal.store.cache;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The IDs of dirty records, in groups by age. A record joins the open group when it becomes dirty,
 * and further changes leave it there. Closed groups are indexed from the oldest.
 */
public final class DirtySet {
  static final int NO_ID = -1;

  private final List<Group> closedGroups = new ArrayList<>();
  private Group openGroup = new Group();

  /** A {@code BitSet} would search all its words whenever its only ID is removed. */
  private static final class Group {
    private long[] words = {};
    private int size;
    private int minId;

    void add(int id) {
      int index = id / Long.SIZE;
      if (index >= words.length) {
        words = Arrays.copyOf(words, index + index / 2 + 1);
      }
      words[index] |= 1L << id;
      size++;
      minId = Math.min(minId, id);
    }

    boolean contains(int id) {
      return id / Long.SIZE < words.length && (words[id / Long.SIZE] & (1L << id)) != 0;
    }

    void remove(int id) {
      words[id / Long.SIZE] &= ~(1L << id);
      size--;
    }

    /** Returns the lowest ID from {@code firstId} on, or {@link #NO_ID}. */
    int findId(int firstId) {
      int index = firstId / Long.SIZE;
      long word = index < words.length ? words[index] & (-1L << firstId) : 0;
      while (word == 0 && ++index < words.length) {
        word = words[index];
      }
      return word == 0 ? NO_ID : index * Long.SIZE + Long.numberOfTrailingZeros(word);
    }
  }

  DirtySet() {}

  public void closeGroup() {
    closedGroups.add(openGroup);
    openGroup = new Group();
  }

  public int getGroupSize(int groupIndex) {
    return closedGroups.get(groupIndex).size;
  }

  /** Returns the lowest ID of the oldest closed group, which must not be empty. */
  public int findOldestId() {
    Group oldest = closedGroups.getFirst();
    oldest.minId = oldest.findId(oldest.minId);
    return oldest.minId;
  }

  /** Returns the oldest closed group's lowest ID from {@code firstId} on, or {@link #NO_ID}. */
  int findOldestIdFrom(int firstId) {
    return closedGroups.getFirst().findId(firstId);
  }

  /** Removes the oldest closed group, which must be empty. */
  public void removeOldestGroup() {
    closedGroups.removeFirst();
  }

  /** Adds an ID that the set does not contain. */
  void add(int id) {
    openGroup.add(id);
  }

  /** Replaces an ID that the set contains by one that it does not, in the same group. */
  void replace(int oldId, int newId) {
    removeFromGroup(oldId).add(newId);
  }

  /** Returns the index of the group that has {@code id}. The open one follows the closed ones. */
  public int findGroup(int id) {
    int index = 0;
    while (index < closedGroups.size() && !closedGroups.get(index).contains(id)) {
      index++;
    }
    return index;
  }

  /** Moves an ID that the set contains to the group at {@code groupIndex}, if that is older. */
  public void moveToOlderGroup(int id, int groupIndex) {
    if (groupIndex < findGroup(id)) {
      remove(id);
      closedGroups.get(groupIndex).add(id);
    }
  }

  /** Removes an ID that the set contains. */
  void remove(int id) {
    removeFromGroup(id);
  }

  private Group removeFromGroup(int id) {
    int index = findGroup(id);
    Group group = index < closedGroups.size() ? closedGroups.get(index) : openGroup;
    group.remove(id);
    return group;
  }
}
