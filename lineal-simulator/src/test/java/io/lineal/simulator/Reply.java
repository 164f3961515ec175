package io.lineal.simulator;

import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;

/** A replica's reply to one attempt. */
record Reply(Status status, int affectedCount, byte[] record) {
  long getVersion() {
    return RecordFormat.getVersion(record, 0);
  }

  /** Returns true if the client has its answer, and false if it retries. */
  boolean isFinal() {
    return switch (status) {
      case OK,
          UNCHANGED,
          CONDITION_FAILED,
          VERSION_NOT_FOUND,
          TOO_LARGE,
          INVALID,
          FORBIDDEN,
          NOT_AN_INTEGER,
          ALIAS_TAKEN,
          OVERFLOW,
          KEY_REUSED,
          KEY_EXPIRED,
          KEY_IN_FUTURE,
          NOT_FINALIZED ->
          true;
      case NOT_LEADER,
          UNREACHABLE,
          OVERLOADED,
          QUEUE_FULL,
          DEADLINE_EXCEEDED,
          UNKNOWN,
          RESTORING,
          NOT_ORDERED,
          KEY_LIMIT ->
          false;
    };
  }

  @Override
  public String toString() {
    return record.length == 0 ? status.name() : status + " version " + getVersion();
  }
}
