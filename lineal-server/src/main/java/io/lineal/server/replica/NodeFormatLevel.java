package io.lineal.server.replica;

import io.lineal.protocol.FormatLevel;
import java.io.IOException;
import java.util.function.Supplier;

/**
 * U3: the highest format level that any replica of this node has reached. It rises only after the
 * data directory has recorded it, so it never falls, and an earlier release refuses the directory
 * before that has anything new. Thread-safe.
 */
public final class NodeFormatLevel implements Supplier<FormatLevel> {
  private final DataDirectory directory;
  private volatile FormatLevel level = FormatLevel.PREVIOUS;
  private volatile FormatLevel initialLevel = FormatLevel.PREVIOUS;

  NodeFormatLevel(DataDirectory directory) {
    this.directory = directory;
  }

  @Override
  public FormatLevel get() {
    return level;
  }

  /** Blocks for one file write if the level rises, which happens once in a directory's lifetime. */
  public void raiseTo(FormatLevel newLevel) throws IOException {
    if (level.isBelow(newLevel)) {
      directory.saveCurrentLevel();
      level = newLevel;
    }
  }

  /** U2: returns the level of a new cluster whose ID a replica of this node chooses. */
  FormatLevel getInitialLevel() {
    return initialLevel;
  }

  /** Must precede the start of the replicas. */
  public void setInitialLevel(FormatLevel level) {
    initialLevel = level;
  }
}
