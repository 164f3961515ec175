package io.lineal.core.request;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A list whose elements hold the links, so that adding and removing neither hash nor allocate. */
public final class IntrusiveList<T extends IntrusiveList.Node<T>> {
  private @Nullable T first;
  private @Nullable T last;
  private int size;

  /** An element of at most one list. */
  public abstract static class Node<T> {
    @Nullable T previous;
    @Nullable T next;
  }

  /** Appends {@code node}, which must be in no list. */
  public void add(T node) {
    if (last == null) {
      first = node;
    } else {
      last.next = node;
      node.previous = last;
    }
    last = node;
    size++;
  }

  /** Removes {@code node}, or does nothing if it is in no list. */
  @SuppressWarnings("ReferenceEquality") // The links belong to one instance.
  public void remove(T node) {
    if (node.previous != null) {
      node.previous.next = node.next;
    } else if (node == first) {
      first = node.next;
    } else {
      return;
    }
    if (node.next == null) {
      last = node.previous;
    } else {
      node.next.previous = node.previous;
    }
    node.previous = null;
    node.next = null;
    size--;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  /** Returns a copy, in the order of insertion. */
  public List<T> toList() {
    List<T> nodes = new ArrayList<>(size);
    copyTo(nodes);
    return nodes;
  }

  void copyTo(List<T> nodes) {
    for (T node = first; node != null; node = node.next) {
      nodes.add(node);
    }
  }
}
