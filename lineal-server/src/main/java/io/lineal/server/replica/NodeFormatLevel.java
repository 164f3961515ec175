package io.lineal.server.replica;

import io.lineal.protocol.FormatLevel;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * U3: the highest format level that any replica of this node has reached. It rises only after the
 * data directory has recorded it, so it never falls, and an earlier release refuses the directory
 * before that has anything new. Thread-safe.
 */
public final class NodeFormatLevel implements Supplier<FormatLevel> {
  private final DataDirectory directory;
  private volatile FormatLevel level = FormatLevel.PREVIOUS;
  private volatile FormatLevel initialLevel = FormatLevel.PREVIOUS;

  private volatile boolean isSiteUnmarked;

  NodeFormatLevel(DataDirectory directory) {
    this.directory = directory;
  }

  @Override
  public FormatLevel get() {
    return level;
  }

  /**
   * Returns the cluster's level, or null while this node does not know it. {@link #get} is then
   * {@code PREVIOUS}, which is always safe to write, but no reason to refuse or weaken a request.
   */
  public @Nullable FormatLevel findClusterLevel() {
    if (level == FormatLevel.CURRENT) {
      return FormatLevel.CURRENT;
    }
    return isSiteUnmarked && !directory.isMarked() ? FormatLevel.PREVIOUS : null;
  }

  /**
   * Returns the newest level whose requests all nodes can decode, or null if that is unknown. No
   * directory is marked before every node runs this release.
   */
  public @Nullable FormatLevel findRequestLevel() {
    return level == FormatLevel.CURRENT || directory.isMarked()
        ? FormatLevel.CURRENT
        : findClusterLevel();
  }

  /** Notes that the node's site has served without a mark, and so at the previous level. */
  public void recordUnmarkedSite() {
    isSiteUnmarked = true;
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
