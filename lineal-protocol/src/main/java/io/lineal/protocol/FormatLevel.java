package io.lineal.protocol;

/**
 * The set of formats that a cluster's nodes may store and send. A build reads both levels, and
 * writes only what its cluster's level allows. The level never falls.
 */
public enum FormatLevel {
  /** The formats of 0.2.1, so nodes of both releases can share the cluster and be rolled back. */
  PREVIOUS,
  /** The formats of this release. Every node of every site reads them. */
  CURRENT;

  /** Returns the argument that belongs to this level, such as the version of a format. */
  public <T> T select(T atPrevious, T atCurrent) {
    return this == CURRENT ? atCurrent : atPrevious;
  }

  public boolean isBelow(FormatLevel other) {
    return compareTo(other) < 0;
  }

  public FormatLevel max(FormatLevel other) {
    return isBelow(other) ? other : this;
  }
}
