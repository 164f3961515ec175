package io.lineal.security.audit;

/** The content of one line of the audit log. Times are in milliseconds since 1970. */
sealed interface AuditLine {
  AuditEvent event();

  long timeMillis();

  record Single(AuditEvent event, long timeMillis) implements AuditLine {
    private static final int OVERHEAD_BYTES = 160;

    int estimateHeapBytes() {
      return OVERHEAD_BYTES
          + (event.key() == null ? 0 : event.key().getBytes().length)
          + (event.detail() == null ? 0 : Character.BYTES * event.detail().length());
    }
  }

  /**
   * What a group did from {@code startMillis} to {@code timeMillis}.
   *
   * @param eventCount the events that have no line of their own
   */
  record Summary(
      AuditEvent event, long startMillis, long timeMillis, long eventCount, long recordCount)
      implements AuditLine {}
}
