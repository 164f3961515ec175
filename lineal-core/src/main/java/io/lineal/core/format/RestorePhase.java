package io.lineal.core.format;

/** W7: how far a restore into the cluster has come. The phase only advances, in this order. */
public enum RestorePhase {
  NONE(0),
  /** The cluster is closed, and no restore has written to it. */
  CLOSING(3),
  /** L1: the closed cluster takes the rows of a bulk load, and no write. */
  LOADING(4),
  /** A restore has found the closed cluster empty, and may have written to it. */
  STARTED(1),
  FINISHED(2);

  private final int code;

  RestorePhase(int code) {
    this.code = code;
  }

  static RestorePhase fromCode(int code) {
    for (RestorePhase phase : values()) {
      if (phase.code == code) {
        return phase;
      }
    }
    throw new IllegalArgumentException("the restore phase " + code + " is unknown");
  }

  /** Returns the number that logs, checkpoints and messages have for this phase. */
  int getCode() {
    return code;
  }

  /** Returns true if the cluster refuses the requests of clients. */
  public boolean isClosed() {
    return this == CLOSING || this == LOADING || this == STARTED;
  }
}
