package io.lineal.simulator;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.Change;
import io.lineal.core.format.ChangeReader;
import io.lineal.core.format.LogEntry;
import io.lineal.core.format.Membership;
import java.util.function.Predicate;

/** Converts log entries to those of releases 0.1.0 and 0.2.0, which the core can only read. */
final class OldEntries {
  static final int FIRST_FORMAT_VERSION = 2;
  static final int SECOND_FORMAT_VERSION = 4;

  private OldEntries() {}

  /** Both versions lack the deletion limit and the exported sequence, which follow three longs. */
  static byte[] convertHeader(byte[] bytes, int formatVersion) {
    int limitOffset = 1 + 3 * Long.BYTES;
    int limitEnd = limitOffset + 2 * Long.BYTES;
    return new ByteSink(bytes.length)
        .putByte(formatVersion)
        .put(bytes, 1, limitOffset - 1)
        .put(bytes, limitEnd, bytes.length - limitEnd)
        .finish();
  }

  static byte[] removeChanges(byte[] bytes, Predicate<Change> isOmitted) {
    LogEntry entry = LogEntry.parse(bytes);
    ByteSink output = new ByteSink(bytes.length).put(bytes, 0, entry.changesOffset());
    for (ChangeReader changes = entry.readChanges(); changes.hasNext(); ) {
      Change change = changes.next();
      if (!isOmitted.test(change)) {
        change.write(output);
      }
    }
    return output.finish();
  }

  /** B1: removes the imports that release 0.2.0 logged by reference at {@code site}. */
  static byte[] removeImports(byte[] bytes, int site) {
    Membership membership = LogEntry.parse(bytes).membership();
    return removeChanges(bytes, change -> isLoggedByReference(change, site, membership));
  }

  /** It logged moves (B3), tombstones (B10), multi-site writes (T5) and former origins in full. */
  private static boolean isLoggedByReference(Change change, int site, Membership membership) {
    return change.isMutation()
        && change.getOrigin() != site
        && change.getNextMasterSite() != site
        && (change.getNextMasterSite() == change.getOrigin() || change.getVersion() == 1)
        && !change.isMultiSite()
        && !change.isTombstone()
        && membership.getMember(change.getOrigin()).isActive();
  }
}
