package io.lineal.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.lineal.client.FeedPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Describes one increment.
 *
 * @param generation that of the cluster that was backed up
 * @param startPosition the feed position at which it starts, which is the previous one's end; empty
 *     if it is full
 * @param restorableFromMillis the end of the last snapshot or of the previous increment
 * @param restorableUntilMillis the feed's watermark. It is below {@code restorableFromMillis} if a
 *     site was unreachable since before then, or a clock was set.
 * @param endMillis the nodes' time at its end, before which all its writes were made whatever time
 *     they have; 0 in format 2
 * @param byteCount the size of the event files
 * @param skippedPartitionCount the partitions whose logs no longer reached the previous increment
 * @param missingSites the sites whose recent writes it lacks; absent in format 2
 * @param uncompressedSizes the size of each event file before compression; absent, as 0.2.1
 *     requires, if the files are not compressed
 * @param part absent unless the backup is divided. The positions and files are then that part's.
 * @param masterKey the ID of the event files' master key; absent if they are not encrypted
 */
public record IncrementManifest(
    int format,
    int generation,
    List<String> siteNames,
    int partitionCount,
    String startPosition,
    String endPosition,
    long restorableFromMillis,
    long restorableUntilMillis,
    long endMillis,
    long eventCount,
    long byteCount,
    int skippedPartitionCount,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> missingSites,
    @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<Long> uncompressedSizes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BackupPart part,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String masterKey) {
  /**
   * Covers every file of an increment. Version 4 added compression, encryption, parts, and updates
   * with an expiry time.
   */
  public static final int FORMAT_VERSION = 4;

  /** The highest version that 0.2.1 reads. */
  static final int PREVIOUS_FORMAT_VERSION = 3;

  private static final int MIN_FORMAT_VERSION = 2;

  static final String FILE_NAME = "manifest.json";

  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  static IncrementManifest read(Path file) throws IOException {
    byte[] json = Files.readAllBytes(file);
    int format = MAPPER.readTree(json).path("format").asInt();
    if (format < MIN_FORMAT_VERSION || format > FORMAT_VERSION) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "%s has format %d; this release reads formats %d to %d",
              file,
              format,
              MIN_FORMAT_VERSION,
              FORMAT_VERSION));
    }
    return MAPPER.readValue(json, IncrementManifest.class);
  }

  byte[] encode() throws IOException {
    return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(this);
  }

  boolean isFull() {
    return startPosition.isEmpty();
  }

  boolean isCompressed() {
    return !uncompressedSizes.isEmpty();
  }

  /** Returns the partitions that the increment has, which are consecutive. */
  List<Integer> listPartitions() {
    return listPartitions(part, partitionCount);
  }

  static List<Integer> listPartitions(@Nullable BackupPart part, int partitionCount) {
    return part == null
        ? BackupPart.listPartitions(0, 1, partitionCount)
        : BackupPart.listPartitions(part.index(), part.count(), partitionCount);
  }

  long parseClusterId() {
    return FeedPosition.parse(endPosition).getClusterId();
  }

  boolean coversTime(Instant time) {
    return !time.isBefore(Instant.ofEpochMilli(restorableFromMillis))
        && !time.isAfter(Instant.ofEpochMilli(restorableUntilMillis));
  }
}
