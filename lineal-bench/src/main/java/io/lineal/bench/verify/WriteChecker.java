package io.lineal.bench.verify;

import io.lineal.bench.verify.Violations.Kind;
import io.lineal.protocol.Operation;
import java.util.Locale;

/**
 * Checks the outcomes of writes. Each sent write must be followed by exactly one outcome. Versions
 * are relative.
 */
public final class WriteChecker {
  private final ExpectedState state;
  private final KeyTable table;
  private final Violations violations;

  public WriteChecker(ExpectedState state) {
    this.state = state;
    table = state.getTable();
    violations = state.getViolations();
  }

  /** Registers a write. It must be called before the write is sent. */
  public SentWrite registerWrite(
      long keyId, Operation operation, int writeId, int[] fields, boolean conditional) {
    int row = state.findRow(keyId);
    if (table.addInt(row, KeyTable.MAX_VERSION, 1) == Integer.MAX_VALUE) {
      throw new IllegalStateException("a key's version has grown by over 10^9 in one run");
    }
    if (operation == Operation.DELETE) {
      state.markDeleteSent(row);
    }
    int seenVersion = table.getInt(row, KeyTable.SEEN_VERSION);
    return new SentWrite(keyId, operation, writeId, fields, seenVersion, conditional);
  }

  /** Checks a write that {@code site} acknowledged as committed at {@code version}. */
  public void checkCommit(SentWrite write, int site, long version, int masterSite) {
    int row = state.findRow(write.keyId());
    table.addInt(row, KeyTable.MIN_FINAL_VERSION, 1);
    if (!checkVersion(write, row, version, write.seenVersion() + 1, Kind.FORKED_VERSION)) {
      return;
    }
    if (write.conditional() && version != write.seenVersion() + 1L) {
      addViolation(Kind.WRONG_CONDITION_RESULT, write, "committed at version " + version);
    }
    state.getContents().addCommit(row, (int) version, masterSite, write);
    long previous = table.raiseLong(row, KeyTable.LAST_WRITE, version << 32 | write.writeId());
    KeyHistory history = state.findHistory(row);
    if (previous >>> 32 == version) {
      addViolation(Kind.FORKED_VERSION, write, "is the second to hold version " + version);
    } else if (history != null) {
      history.addCommit((int) version, write);
    }
    table.raiseInt(row, KeyTable.SESSION_VERSION, (int) version);
    table.raiseInt(row, KeyTable.getSiteVersionColumn(site), (int) version);
  }

  /** Checks a write that changed nothing, which is right only for a delete of an absent key. */
  public void checkUnchanged(SentWrite write, long version) {
    int row = releaseVersion(write);
    if (write.operation() != Operation.DELETE) {
      addViolation(Kind.LOST_WRITE, write, "was acknowledged without a new version");
    } else if (checkVersion(write, row, version, write.seenVersion(), Kind.STALE_LATEST_READ)) {
      KeyHistory history = state.findHistory(row);
      if (history != null) {
        history.addObservation((int) version, new int[write.fields().length]);
      }
    }
  }

  /** Checks a failed condition. The expected version existed, so the current one is higher. */
  public void checkFailedCondition(SentWrite write, long version) {
    int row = releaseVersion(write);
    if (write.conditional()) {
      checkVersion(write, row, version, write.seenVersion() + 1, Kind.WRONG_CONDITION_RESULT);
    } else {
      addViolation(Kind.WRONG_CONDITION_RESULT, write, "had no condition, but failed one");
    }
  }

  public void recordRefusal(SentWrite write) {
    releaseVersion(write);
  }

  public void recordUnknownOutcome(SentWrite write) {
    KeyHistory history = state.findHistory(state.findRow(write.keyId()));
    if (history != null) {
      history.addUnknownWrite(write);
    }
  }

  /** Withdraws the version that {@code write} might have taken, and returns its key's row. */
  private int releaseVersion(SentWrite write) {
    int row = state.findRow(write.keyId());
    table.addInt(row, KeyTable.MAX_VERSION, -1);
    return row;
  }

  private boolean checkVersion(
      SentWrite write, int row, long version, int minVersion, Kind kindIfLower) {
    int maxVersion = table.getInt(row, KeyTable.MAX_VERSION);
    if (version < minVersion || version > maxVersion) {
      addViolation(
          version < minVersion ? kindIfLower : Kind.UNCOMMITTED_VERSION,
          write,
          String.format(
              Locale.ROOT,
              "was answered with version %d; expected %d to %d",
              version,
              minVersion,
              maxVersion));
      return false;
    }
    table.raiseInt(row, KeyTable.SEEN_VERSION, (int) version);
    return true;
  }

  private void addViolation(Kind kind, SentWrite write, String problem) {
    violations.addViolation(
        kind,
        write.keyId(),
        String.format(
            Locale.ROOT,
            "%s sent after version %d %s",
            write.operation(),
            write.seenVersion(),
            problem));
  }
}
