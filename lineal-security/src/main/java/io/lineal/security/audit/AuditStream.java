package io.lineal.security.audit;

import java.util.Locale;

/**
 * A class of events with its own queue and its own share of the disk, so that a flood of one class
 * neither drops nor overwrites the events of another.
 */
public enum AuditStream {
  /** Allowed admin commands and moves, and the reloads of security files. */
  ADMIN(Integer.MAX_VALUE),
  /** Allowed requests that return or load many records. Only the first gets a line of its own. */
  BULK(1),
  /** Failed authentication. */
  AUTHENTICATION(60),
  /** The requests that exceed the rights of their identity. */
  DENIED(60),
  /** Each record that an identity with {@code audit_access} reads or writes. */
  ACCESS(Integer.MAX_VALUE);

  private final int lineBudget;

  AuditStream(int lineBudget) {
    this.lineBudget = lineBudget;
  }

  /** Returns how many similar events get a line each, before the further ones are counted. */
  int getLineBudget() {
    return lineBudget;
  }

  boolean hasLineBudget() {
    return lineBudget != Integer.MAX_VALUE;
  }

  boolean isFailure() {
    return this == AUTHENTICATION || this == DENIED;
  }

  String getFilePrefix() {
    return name().toLowerCase(Locale.ROOT);
  }
}
