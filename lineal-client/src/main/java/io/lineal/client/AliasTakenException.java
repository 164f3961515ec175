package io.lineal.client;

import io.lineal.protocol.Status;

/** Another record has an alias that the write adds. The write was not and will not be applied. */
public final class AliasTakenException extends RefusedException {
  private static final long serialVersionUID = 1;

  private final String alias;

  /** The message omits {@code alias}, so that it cannot reach a log. */
  public AliasTakenException(String alias) {
    super(Status.ALIAS_TAKEN);
    this.alias = alias;
  }

  /** Returns one of the write's aliases that another record has. */
  public String getAlias() {
    return alias;
  }
}
