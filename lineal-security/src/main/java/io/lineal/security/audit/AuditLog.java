package io.lineal.security.audit;

/** Receives audit events. No method waits for I/O. Thread-safe. */
public interface AuditLog {
  AuditLog DISCARDING =
      new AuditLog() {
        @Override
        public void addEvent(AuditEvent event) {}

        @Override
        public void addRecordCount(AuditEvent event, int recordCount) {}
      };

  void addEvent(AuditEvent event);

  /** Counts the records in the reply to a request for which {@code event} was added. */
  void addRecordCount(AuditEvent event, int recordCount);
}
