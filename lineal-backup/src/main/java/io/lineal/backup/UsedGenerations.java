package io.lineal.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the generations whose versions the clients of a backed-up cluster may hold. It reads the
 * backup's directory, and those beside it that share its lineage: they hold a backup of the same
 * cluster, or are connected to one by restores.
 */
final class UsedGenerations {
  /**
   * The highest generation that one backup directory knows of.
   *
   * @param clusterIds the cluster that it holds, and those into which it was restored
   */
  private record Usage(Path root, int generation, Set<Long> clusterIds) {}

  private UsedGenerations() {}

  /**
   * Throws unless {@code note} is for a generation above all used ones. An unfinished note is left
   * out itself, so the caller must know that its restore has written nothing.
   */
  static void checkUnused(RestorePoint point, RestoreNote note) throws IOException {
    Path root = point.getDirectory().root().toRealPath();
    Usage highest =
        readUsage(new BackupDirectory(root), note.isUnfinished() ? note.getGeneration() : -1);
    Set<Long> lineage = new HashSet<>(highest.clusterIds());
    List<Usage> unrelated = readNeighbors(root, point);
    for (int index = 0; index < unrelated.size(); index++) {
      if (!Collections.disjoint(lineage, unrelated.get(index).clusterIds())) {
        Usage related = unrelated.remove(index);
        lineage.addAll(related.clusterIds());
        highest = related.generation() > highest.generation() ? related : highest;
        index = -1; // The added IDs can connect a directory that was passed over.
      }
    }
    if (note.getGeneration() <= highest.generation()) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "the cluster has restore.generation %d, but %s shows that clients may hold versions up to generation %d; create it with restore.generation=%d",
              note.getGeneration(),
              highest.root(),
              highest.generation(),
              highest.generation() + 1));
    }
  }

  /** If the increments are symbolic links, their own directory and its neighbors count too. */
  private static List<Usage> readNeighbors(Path root, RestorePoint point) throws IOException {
    Path linkedChain = point.getLastIncrement().directory().toRealPath().resolveSibling("");
    Path linkedRoot = point.isDivided() ? linkedChain.resolveSibling("") : linkedChain;
    Set<Path> candidates = new LinkedHashSet<>(List.of(linkedRoot));
    for (Path parent : List.of(root.resolve(".."), linkedRoot.resolve(".."))) {
      if (Files.isReadable(parent)) {
        try (Stream<Path> paths = Files.list(parent)) {
          paths.filter(Files::isDirectory).filter(Files::isReadable).forEach(candidates::add);
        }
      }
    }
    List<Usage> usages = new ArrayList<>();
    for (Path candidate : candidates) {
      try {
        if (!Files.isSameFile(candidate, root)) {
          usages.add(readUsage(new BackupDirectory(candidate.normalize()), -1));
        }
      } catch (IOException | IllegalArgumentException _) {
        // A neighbor may be another user's, or no backup at all, and must not prevent a restore.
      }
    }
    return usages;
  }

  private static Usage readUsage(BackupDirectory directory, int ignoredGeneration)
      throws IOException {
    int generation = 0;
    Set<Long> clusterIds = new HashSet<>();
    for (int restored : directory.listRestoredGenerations()) {
      if (restored != ignoredGeneration) {
        generation = Math.max(generation, restored);
        try {
          RestoreNote.readClusterId(directory.getRestoreFile(restored)).ifPresent(clusterIds::add);
        } catch (IOException _) {
          // The name of an unreadable note, such as another user's, still shows its generation.
        }
      }
    }
    for (Increment increment : directory.readIntactManifestsOfAllParts()) {
      generation = Math.max(generation, increment.manifest().generation());
      clusterIds.add(increment.manifest().parseClusterId());
    }
    return new Usage(directory.root(), generation, clusterIds);
  }
}
