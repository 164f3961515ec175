package io.lineal.simulator;

import static io.lineal.simulator.Violation.require;

import io.lineal.core.format.InsertRecord;
import io.lineal.core.format.InsertTable;
import io.lineal.protocol.Key;
import java.util.Comparator;

/** M4, M9: checks the insert tables in the logs, and the inserts under them. */
final class InsertChecker {
  private final Environment environment;

  InsertChecker(Environment environment) {
    this.environment = environment;
  }

  /** Finds the longest prefix without the core's search, which is under test. */
  static InsertRecord findRecord(InsertTable table, String key) {
    return table.records().stream()
        .filter(record -> key.startsWith(record.prefix().toString()))
        .max(Comparator.comparingInt(record -> record.prefix().toString().length()))
        .orElseThrow();
  }

  /** The entry that has the insert may also move its insert record away, after it. */
  void checkInsert(int site, InsertTable table, Key key, long sequence) {
    InsertRecord record = findRecord(table, key.toString());
    require(
        record.masterSite() == site || record.after().covers(site, sequence),
        "insert without the insert record",
        "site %d committed sequence %d under %s",
        site,
        sequence,
        record);
    environment.count(Coverage.INSERT_AT_OTHER_SITE, site != 0 ? 1 : 0);
    environment.count(Coverage.INSERT_UNDER_PREFIX, record.prefix().isEmpty() ? 0 : 1);
  }

  /** M3: compares the tables of two consecutive entries of one log. */
  void checkSuccessor(InsertTable previous, InsertTable next) {
    for (InsertRecord record : previous.getPrefixRecords()) {
      checkVersion(previous, next, record.prefix().toString());
    }
    for (InsertRecord record : next.getPrefixRecords()) {
      checkVersion(previous, next, record.prefix().toString());
    }
    environment.count(
        Coverage.PREFIX_REMOVED, previous.records().size() > next.records().size() ? 1 : 0);
  }

  private static void checkVersion(InsertTable previous, InsertTable next, String key) {
    InsertRecord before = findRecord(previous, key);
    InsertRecord after = findRecord(next, key);
    require(
        after.version() > before.version()
            || (after.version() == before.version() && after.masterSite() == before.masterSite()),
        "insert record went back",
        "%s follows %s",
        after,
        before);
  }
}
