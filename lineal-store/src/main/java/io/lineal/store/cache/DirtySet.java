package io.lineal.store.cache;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The IDs of dirty records, in groups by age. A record joins the open group when it becomes dirty,
 * and further changes leave it there. Closed groups are indexed from the oldest.
 */
public final class DirtySet {
  private final List<Group> closedGroups = new ArrayList<>();
  private Group openGroup = new Group();

  private static final class Group {
    private final BitSet ids = new BitSet();
    private int size;
    private int minId;

    boolean tryRemove(int id) {
      boolean isMember = ids.get(id);
      if (isMember) {
        ids.clear(id);
        size--;
      }
      return isMember;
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
    oldest.minId = oldest.ids.nextSetBit(oldest.minId);
    return oldest.minId;
  }

  /** Removes the oldest closed group, which must be empty. */
  public void removeOldestGroup() {
    closedGroups.removeFirst();
  }

  /** Adds an ID that the set does not contain. */
  void add(int id) {
    openGroup.ids.set(id);
    openGroup.size++;
  }

  /** Replaces an ID that the set contains by one that it does not, in the same group. */
  void replace(int oldId, int newId) {
    Group group =
        closedGroups.stream().filter(closed -> closed.ids.get(oldId)).findAny().orElse(openGroup);
    group.ids.clear(oldId);
    group.ids.set(newId);
    group.minId = Math.min(group.minId, newId);
  }

  /** Removes an ID that the set contains. */
  void remove(int id) {
    for (Group group : closedGroups) {
      if (group.tryRemove(id)) {
        return;
      }
    }
    openGroup.tryRemove(id);
  }
}
