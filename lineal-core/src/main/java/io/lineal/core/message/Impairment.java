package io.lineal.core.message;

/** H1: why a running replica does not make progress. The order is part of the wire format. */
public enum Impairment {
  NONE(""),
  READS_STALLED("its disk completes no reads"),
  READS_SLOW("its disk reads too slowly"),
  WRITES_STALLED("its cache is full and its disk accepts no writes"),
  WRITES_SLOW("its disk writes fail or are too slow"),
  CHECKPOINT_OVERDUE("its checkpoint is overdue"),
  QUEUE_UNREACHABLE("does not reach a majority of its queue nodes"),
  SITES_UNREACHABLE("does not reach sites that another replica of its site reaches"),
  LEADER_UNREACHABLE("does not hear its leader, which still appends to the log"),
  LAGGING("is more than 2 s behind its leader");

  private final String description;

  Impairment(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }

  public boolean concernsStore() {
    return this == READS_STALLED || this == WRITES_STALLED || isSlowness();
  }

  /** Returns true if too much load can be the cause, in which case it follows the leadership. */
  public boolean isSlowness() {
    return this == READS_SLOW || this == WRITES_SLOW || this == CHECKPOINT_OVERDUE;
  }
}
