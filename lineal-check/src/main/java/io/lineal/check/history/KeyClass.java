package io.lineal.check.history;

/** The purpose of a key. Keys have the form {@code RUN:CLASS:SUFFIX}. */
public enum KeyClass {
  /** Read and written from all sites, with every operation. */
  HOT,
  /** Read and written from all sites for a short time, with Redis hash commands. */
  HASH,
  /** Written from all sites and interfaces for a short time, with increments and set-if-absent. */
  COUNTER,
  /** Created by concurrent inserts at several sites. */
  INSERT,
  /** Inserted once, under a prefix that names the inserting site. */
  TOKEN,
  /** One per site and partition, written continuously to measure outages. */
  PROBE,
  /** Many per site and partition, which one probe writes in turn, so that they are not cached. */
  COLD,
  /** One per site and partition, which a probe writes with {@code SITES 2}. */
  REPLICATED,
  /** Written mostly from one site, to fill the logs. */
  BACKGROUND,
  /** Written from one site after another, once the faults have ended. */
  TRAVEL;

  public String createKey(String runId, Object suffix) {
    return runId + ":" + this + ":" + suffix;
  }

  public static boolean isProbeKey(String key) {
    return PROBE.containsKey(key) || COLD.containsKey(key) || REPLICATED.containsKey(key);
  }

  /** Returns the prefix that the keys of one probe share. */
  public static String getProbeName(String key) {
    return key.substring(0, key.lastIndexOf('-') + 1);
  }

  public boolean containsKey(String key) {
    return key.startsWith(name(), key.indexOf(':') + 1);
  }
}
