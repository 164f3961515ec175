package io.lineal.transfer.load;

import static java.util.stream.Collectors.joining;

import io.lineal.core.feed.FeedCursor;
import io.lineal.core.format.Member;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.Limits;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/** For each partition, the last sequence of each origin site. An omitted sequence is 0. */
public record ClusterCursors(List<List<Long>> partitions) {
  /** Returns the cursors of {@code pages}, which are indexed by partition. */
  public static ClusterCursors fromPages(List<ChangePage> pages) {
    return new ClusterCursors(
        IntStream.range(0, pages.size())
            .mapToObj(index -> FeedCursor.parse(pages.get(index).position(), index, pages.size()))
            .map(position -> position.cursor().toList())
            .toList());
  }

  /** Parses the result of {@link #encode}. */
  public static ClusterCursors parse(String text) {
    return new ClusterCursors(
        Arrays.stream(text.split(";", -1)).map(ClusterCursors::parseCursor).toList());
  }

  private static List<Long> parseCursor(String text) {
    return Arrays.stream(text.split(",", -1))
        .filter(sequence -> !sequence.isEmpty())
        .map(Long::valueOf)
        .toList();
  }

  public String encode() {
    return partitions.stream()
        .map(cursor -> cursor.stream().map(String::valueOf).collect(joining(",")))
        .collect(joining(";"));
  }

  public boolean isZero() {
    return partitions.stream().flatMap(List::stream).allMatch(sequence -> sequence == 0);
  }

  boolean isCoveredBy(int partition, List<Long> cursor) {
    return isCoveredBy(partition, cursor, LongUnaryOperator.identity());
  }

  /** Returns true if these cursors have no mutation that {@code other} lacks. */
  public boolean isCoveredBy(ClusterCursors other) {
    return isCoveredBy(other, LongUnaryOperator.identity());
  }

  /** Returns true if a site has been rebuilt or taken over since {@code earlier}. */
  public boolean hasLostSiteSince(ClusterCursors earlier) {
    return !isCoveredBy(earlier, Member::getIncarnationOf);
  }

  private boolean isCoveredBy(ClusterCursors other, LongUnaryOperator mapper) {
    return IntStream.range(0, partitions.size())
        .allMatch(partition -> isCoveredBy(partition, other.partitions.get(partition), mapper));
  }

  private boolean isCoveredBy(int partition, List<Long> cursor, LongUnaryOperator mapper) {
    return IntStream.range(0, Limits.MAX_SITE_COUNT)
        .allMatch(
            site ->
                mapper.applyAsLong(getSequence(partitions.get(partition), site))
                    <= mapper.applyAsLong(getSequence(cursor, site)));
  }

  private static long getSequence(List<Long> cursor, int site) {
    return site < cursor.size() ? cursor.get(site) : 0;
  }
}
