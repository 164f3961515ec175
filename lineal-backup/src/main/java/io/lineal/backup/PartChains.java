package io.lineal.backup;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Selects a chain of each part of a divided backup, and checks that they belong together. */
final class PartChains {
  private PartChains() {}

  /**
   * Returns the chains in the order of their parts. They end in the increments of {@code run},
   * which must cover {@code time} if both are given. Without either, they end in the last ones.
   */
  static List<List<Increment>> selectChains(
      BackupDirectory root, int partCount, @Nullable Instant time, @Nullable String run)
      throws IOException {
    List<List<Increment>> chains = new ArrayList<>();
    for (int index = 0; index < partCount; index++) {
      BackupDirectory part = root.getPartDirectory(index, partCount);
      if (!Files.isDirectory(part.root()) || part.findLastNumber() == 0) {
        throw new IOException(
            part.root() + " is missing or has no finished increment; a restore needs every part");
      }
      chains.add(part.readChain(findNumber(part, time, run)));
      part.checkPart(chains.getLast().getLast());
    }
    checkEqual(
        chains,
        "clusters",
        last -> "cluster " + HexFormat.of().toHexDigits(last.manifest().parseClusterId()),
        "");
    if (time == null) {
      checkEqual(
          chains,
          "runs",
          last -> "run " + getRun(last),
          "; choose a run that every part has with --run, or a --time");
    }
    return chains;
  }

  private static int findNumber(BackupDirectory part, @Nullable Instant time, @Nullable String run)
      throws IOException {
    if (time == null && run == null) {
      return part.findLastNumber();
    }
    List<Increment> candidates = part.readIntactManifests();
    for (Increment candidate : candidates) {
      part.checkPart(candidate);
    }
    if (run != null) {
      candidates = candidates.stream().filter(increment -> getRun(increment).equals(run)).toList();
      if (candidates.isEmpty()) {
        throw new IOException("%s has no intact increment of run %s".formatted(part.root(), run));
      }
    }
    return time == null
        ? candidates.getLast().getNumber()
        : RestorePoint.findIncrement(part.root(), candidates, time).getNumber();
  }

  private static String getRun(Increment increment) {
    return requireNonNull(increment.manifest().part()).run();
  }

  private static void checkEqual(
      List<List<Increment>> chains,
      String propertyName,
      Function<Increment, String> describeProperty,
      String advice)
      throws IOException {
    Increment first = chains.getFirst().getLast();
    for (List<Increment> chain : chains) {
      Increment other = chain.getLast();
      if (!describeProperty.apply(other).equals(describeProperty.apply(first))) {
        throw new IOException(
            "the parts belong to different %s: %s is of %s, and %s of %s%s"
                .formatted(
                    propertyName,
                    first.directory(),
                    describeProperty.apply(first),
                    other.directory(),
                    describeProperty.apply(other),
                    advice));
      }
    }
  }
}
