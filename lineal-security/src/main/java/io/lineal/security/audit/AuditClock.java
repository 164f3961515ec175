package io.lineal.security.audit;

/** The time of day for the lines, and a monotonic time for the intervals between them. */
interface AuditClock {
  AuditClock SYSTEM =
      new AuditClock() {
        @Override
        public long getMillis() {
          return System.currentTimeMillis();
        }

        @Override
        public long getNanos() {
          return System.nanoTime();
        }
      };

  long getMillis();

  long getNanos();
}
