package io.lineal.core.log;

import io.lineal.core.format.ChangeRun;
import io.lineal.core.format.LogEntry;
import io.lineal.protocol.Bytes;
import java.util.ArrayList;
import java.util.List;

/** An entry that a leader has sealed and not applied, with what waits for it. */
final class PendingEntry {
  final long position;
  final LogEntry entry;

  /** The result of {@link LogEntry#pack}, or empty if the entry is stored and pushed as it is. */
  final byte[] packedEntry;

  /** Its first changes, which are mutations of this site. */
  final ChangeRun ownMutations;

  final Waiters waiters;
  long sentNanos;
  long committedNanos;

  /** What is done when an entry commits, or is applied. */
  static final class Waiters {
    final List<Runnable> commitCallbacks = new ArrayList<>();
    final List<Runnable> applyCallbacks = new ArrayList<>();
    int writeBytes;
    int importBytes;
  }

  PendingEntry(
      long position, LogEntry entry, List<ChangeRun> runs, boolean isPacked, Waiters waiters) {
    this.position = position;
    this.entry = entry;
    this.packedEntry = isPacked ? entry.pack(runs) : Bytes.EMPTY;
    this.ownMutations = runs.getFirst();
    this.waiters = waiters;
  }

  int getLength() {
    return entry.bytes().length;
  }
}
