package io.lineal.core.request;

/** What a {@link Call} waits for, and therefore what routes it again. */
enum CallState {
  /** The call is being routed, or waits for a condition that each tick tests. */
  POLLING,

  /** The call was forwarded. The reply, its timeout or a new remote leader routes it again. */
  AWAITING_REPLY,

  /** M5: the call moves its record to a site that is lagging. */
  AWAITING_NEW_MASTER,

  /** A commit, a cache load or a {@link CallQueue} holds the call, and resumes it. */
  SUSPENDED,

  /** The call was answered while it was suspended, so its memory is still in use. */
  FINISHED_WHILE_SUSPENDED,

  FINISHED;

  boolean isFinished() {
    return this == FINISHED || this == FINISHED_WHILE_SUSPENDED;
  }

  boolean isRoutable() {
    return this != SUSPENDED && !isFinished();
  }
}
