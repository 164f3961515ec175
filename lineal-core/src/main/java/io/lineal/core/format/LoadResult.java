package io.lineal.core.format;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.stream.Stream;

/**
 * The answer of one or more replicas to a {@link LoadBatch}.
 *
 * @param site the site that has caused an {@code outcome} other than {@code STORED}
 * @param synced the rows that all of those replicas have in their checkpoints
 * @param duplicates of the replica that the loader has sent the batch to
 */
public record LoadResult(Outcome outcome, int site, RowRanges synced, List<Duplicate> duplicates) {
  private static final Outcome[] OUTCOMES = Outcome.values();

  /** In the order of precedence. The ordinals are sent. */
  public enum Outcome {
    STORED,
    /** A queue is full. */
    BUSY,
    /** A replica is down, takes a copy, or has not applied the start of the load. */
    UNAVAILABLE,
    /** The load has ended, and so has its phase. */
    ENDED,
    /** L3: the replica has rows of another input, or of another number of parts. */
    INPUT_DIFFERS,
    INVALID_ROW,
    /** L6: the load cannot end, because a site was lost, or the cluster has had other writes. */
    ABORTED
  }

  /** Two rows with one key, of which the replica keeps the one with the lower number. */
  public record Duplicate(long batchRowNumber, long storedRowNumber) {}

  public static LoadResult createRefusal(Outcome outcome, int site) {
    return new LoadResult(outcome, site, RowRanges.EMPTY, List.of());
  }

  public static LoadResult read(ByteBuffer input) {
    return new LoadResult(
        OUTCOMES[input.get()],
        input.get(),
        RowRanges.read(input),
        Stream.generate(() -> new Duplicate(input.getLong(), input.getLong()))
            .limit(Formats.readCount(input))
            .toList());
  }

  @SuppressWarnings("EnumOrdinal") // The order of Outcome is part of the format.
  public void write(ByteSink output) {
    synced.write(output.putByte(outcome.ordinal()).putByte(site));
    output.putInt(duplicates.size());
    duplicates.forEach(
        duplicate -> output.putLong(duplicate.batchRowNumber).putLong(duplicate.storedRowNumber));
  }

  public static LoadResult decode(byte[] bytes) {
    return read(ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN));
  }

  public byte[] encode() {
    ByteSink output = new ByteSink(32);
    write(output);
    return output.finish();
  }

  /** Returns the answer of the replicas of both, of which at most one may have duplicates. */
  public LoadResult combine(LoadResult other) {
    LoadResult worse = outcome.compareTo(other.outcome) >= 0 ? this : other;
    return new LoadResult(
        worse.outcome,
        worse.site,
        synced.intersect(other.synced),
        duplicates.isEmpty() ? other.duplicates : duplicates);
  }

  public LoadResult withoutDuplicates() {
    return new LoadResult(outcome, site, synced, List.of());
  }
}
