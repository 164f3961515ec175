package io.lineal.check.history;

/** The purpose of a key. Keys have the form {@code RUN:CLASS:SUFFIX}. */
public enum KeyClass {
  /** Read and written from all sites, with every operation. */
  HOT,
  /** Created by concurrent inserts at several sites. */
  INSERT,
  /** One per site and partition, written continuously to measure outages. */
  PROBE,
  /** Written mostly from one site, to fill the logs. */
  BACKGROUND,
  /** Written from one site after another, once the faults have ended. */
  TRAVEL;

  public String createKey(String runId, Object suffix) {
    return runId + ":" + this + ":" + suffix;
  }

  public boolean containsKey(String key) {
    return key.startsWith(name(), key.indexOf(':') + 1);
  }
}
