package io.lineal.simulator;

import static io.lineal.simulator.Violation.require;

import io.lineal.core.format.InsertRecord;
import io.lineal.core.format.InsertTable;
import io.lineal.core.format.Member.Phase;
import io.lineal.core.format.Membership;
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

  /** M3, B6: compares two consecutive entries of the log of {@code site}. */
  void checkSuccessor(int site, Membership previous, Membership next) {
    // A1: a new log, which has served nothing, replaces its table by that of the other sites.
    boolean hasJoined =
        previous.getMember(site).phase() == Phase.JOINING
            && next.getMember(site).phase() != Phase.JOINING;
    if (!hasJoined) {
      compareTables(previous.insertTable(), next.insertTable());
    }
  }

  private void compareTables(InsertTable previous, InsertTable next) {
    for (InsertRecord record : previous.getPrefixRecords()) {
      compareRecords(previous, next, record.prefix().toString());
    }
    for (InsertRecord record : next.getPrefixRecords()) {
      compareRecords(previous, next, record.prefix().toString());
    }
    environment.count(
        Coverage.PREFIX_REMOVED, previous.records().size() > next.records().size() ? 1 : 0);
  }

  private static void compareRecords(InsertTable previous, InsertTable next, String key) {
    InsertRecord earlier = findRecord(previous, key);
    InsertRecord later = findRecord(next, key);
    require(
        later.version() > earlier.version()
            || (later.version() == earlier.version() && later.masterSite() == earlier.masterSite()),
        "insert record went back",
        "%s follows %s",
        later,
        earlier);
    require(
        later.after().covers(earlier.after()),
        "earlier inserts forgotten",
        "%s follows %s",
        later,
        earlier);
  }
}
