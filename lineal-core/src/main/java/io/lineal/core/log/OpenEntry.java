package io.lineal.core.log;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.Change;
import io.lineal.core.format.ChangeRun;
import java.util.ArrayList;
import java.util.List;

/**
 * The changes of the entry that a leader is filling.
 *
 * <p>This site's mutations are put first, so that they form one run, which the streams can share.
 * That equals a later arrival of the imports, because a write is ordered on applied records only.
 * They never pass a copy, its end or a sweep.
 */
final class OpenEntry {
  private final ByteSink ownMutations = new ByteSink(1024);
  private final List<ChangeRun> runs = new ArrayList<>();
  private final ByteSink tail = new ByteSink(1024);
  private boolean hasCopy;
  private int byteCount;

  int getByteCount() {
    return byteCount;
  }

  void addOwnMutation(Change mutation) {
    mutation.write(hasCopy ? tail : ownMutations);
    byteCount += mutation.getLength();
  }

  /** Adds another origin's mutation, or a change that is no mutation. */
  void addChange(Change change) {
    hasCopy |= !change.isMutation() && change.getKind() != Change.Kind.OUTCOME;
    change.write(tail);
    byteCount += change.getLength();
  }

  void addImports(ChangeRun mutations) {
    endTail();
    runs.add(mutations);
    byteCount += mutations.changes().length;
  }

  /** Empties the entry. The first run, which may be empty, has only mutations of this site. */
  List<ChangeRun> takeRuns(boolean packsChanges) {
    endTail();
    List<ChangeRun> taken = new ArrayList<>(runs.size() + 1);
    taken.add(takeRun(ownMutations));
    taken.addAll(runs);
    if (packsChanges) {
      taken.replaceAll(ChangeRun::pack);
    }
    runs.clear();
    hasCopy = false;
    byteCount = 0;
    return taken;
  }

  private void endTail() {
    if (tail.size() > 0) {
      runs.add(takeRun(tail));
    }
  }

  private static ChangeRun takeRun(ByteSink sink) {
    byte[] changes = new byte[sink.size()];
    sink.copyTo(changes, 0);
    sink.clear();
    return ChangeRun.of(changes);
  }
}
