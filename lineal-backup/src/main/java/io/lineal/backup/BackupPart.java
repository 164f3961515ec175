package io.lineal.backup;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * One machine's share of a run of a divided backup: a range of partitions.
 *
 * @param index starts at 0
 * @param run the name that the increments of all parts of one run have in common
 */
public record BackupPart(int index, int count, String run) {
  static final Pattern DIRECTORY_NAME = Pattern.compile("part-\\d{1,4}-of-(\\d{1,4})");

  private static final Pattern RUN_NAME = Pattern.compile("[\\w.:+-]{1,64}");

  public BackupPart {
    if (!RUN_NAME.matcher(run).matches()) {
      throw new IllegalArgumentException(
          "--run must have 1 to 64 letters, digits or characters of _.:+-");
    }
  }

  /** Backups and restores divide {@code partitionCount} partitions in the same way. */
  static List<Integer> listPartitions(int index, int count, int partitionCount) {
    return IntStream.range(partitionCount * index / count, partitionCount * (index + 1) / count)
        .boxed()
        .toList();
  }

  static String formatDirectoryName(int index, int count) {
    return String.format(Locale.ROOT, "part-%d-of-%d", index + 1, count);
  }

  String formatDirectoryName() {
    return formatDirectoryName(index, count);
  }
}
