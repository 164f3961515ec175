package io.lineal.core.catchup;

import static java.util.stream.Collectors.toSet;

import io.lineal.core.format.Change;
import io.lineal.core.format.PurgeRound;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.Sweep;
import io.lineal.core.partition.ReplicaView;
import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** G6: lists the keys that the source of a copy has in the range of one scan. */
public final class SweepBuilder {
  private static final int HEADER_PAGE_KEY_COUNT = 64;

  private final PurgeRound round;
  private final ScanPosition from;
  private final List<ScanPage.Entry> headers = new ArrayList<>();

  public SweepBuilder(ReplicaView replica, ScanPosition from, ScanPosition to) {
    this.round = replica.state().getPurge().completed();
    this.from = from;
    for (ScanPosition position = from; position != null; ) {
      ScanPage page = replica.store().scanHeaders(position, HEADER_PAGE_KEY_COUNT);
      for (ScanPage.Entry entry : page.entries()) {
        if (!to.hasPassed(entry.key())) {
          return;
        }
        if (!Sweep.isMarker(entry.record()) && !round.coversTombstone(entry.record())) {
          headers.add(entry);
        }
      }
      position = page.next();
    }
  }

  /**
   * Returns true if {@code page} lacks a listed key that has changed since {@code cursor}. If that
   * key was inserted during the scan, the receiver would keep a purged record of it.
   */
  boolean hasUnscannedChange(ScanPage page, SequenceVector cursor) {
    Set<Key> scannedKeys = page.entries().stream().map(ScanPage.Entry::key).collect(toSet());
    return headers.stream()
        .anyMatch(
            entry -> !cursor.coversRecord(entry.record()) && !scannedKeys.contains(entry.key()));
  }

  public Change createSweep(ScanPosition to) {
    List<Key> keys = headers.stream().map(ScanPage.Entry::key).filter(to::hasPassed).toList();
    return Change.createSweep(new Sweep(round, from, to, keys));
  }
}
