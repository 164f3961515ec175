package io.lineal.bench.workload;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * One of {@code count} ranges of partitions, numbered from 1. One generator process loads, writes
 * and audits the keys of a share, so it needs no knowledge of the others' acknowledgements.
 */
public record Share(int number, int count) {
  public static final Share WHOLE = new Share(1, 1);

  private static final Pattern FORMAT = Pattern.compile("(\\d{1,4})/(\\d{1,4})");

  public Share {
    if (number < 1 || number > count) {
      throw new IllegalArgumentException(
          String.format(Locale.ROOT, "the share's number is %d; expected 1 to %d", number, count));
    }
  }

  /** Parses the form {@code NUMBER/COUNT}. */
  public static Share parse(String text) {
    Matcher matcher = FORMAT.matcher(text.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException("'" + text + "' is not a share, such as 3/10");
    }
    return new Share(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
  }

  public boolean containsPartition(int partition, int partitionCount) {
    return partition * count / partitionCount == number - 1;
  }

  public List<Integer> listPartitions(int partitionCount) {
    return IntStream.range(0, partitionCount)
        .filter(partition -> containsPartition(partition, partitionCount))
        .boxed()
        .toList();
  }

  @Override
  public String toString() {
    return number + "/" + count;
  }
}
