package io.lineal.core.log;

/**
 * The phases of one epoch as leader, in their only order. A leader may skip any but the first and
 * the last. Only {@code Leader} changes the phase; its parts read it through their {@link
 * Leadership}.
 */
public enum LeaderPhase {
  ACTIVE,

  /**
   * T3: a successor is chosen. The leader still serves, but forwards no more writes, and awaits the
   * replies to those that it has forwarded.
   */
  FINISHING_FORWARDS,

  /** The leader orders nothing more, and resigns once its entries are applied. */
  HANDING_OVER,

  CLOSED;

  public boolean isServing() {
    return this == ACTIVE || this == FINISHING_FORWARDS;
  }

  public boolean forwardsWrites() {
    return this == ACTIVE;
  }

  public boolean hasSuccessor() {
    return this == FINISHING_FORWARDS || this == HANDING_OVER;
  }
}
