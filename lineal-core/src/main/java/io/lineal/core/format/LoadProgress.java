package io.lineal.core.format;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * What one replica has of a bulk load. Checkpoints store it while the phase is {@link
 * RestorePhase#LOADING}.
 *
 * @param parts L3: those whose rows the replica may have
 * @param rows L2: the row numbers of which it has every row, or the duplicate that precedes it
 */
public record LoadProgress(List<LoadPart> parts, RowRanges rows) {
  public static final LoadProgress NONE = new LoadProgress(List.of(), RowRanges.EMPTY);

  public static LoadProgress read(ByteBuffer input) {
    return new LoadProgress(
        Stream.generate(() -> LoadPart.read(input)).limit(Formats.readCount(input)).toList(),
        RowRanges.read(input));
  }

  public void write(ByteSink output) {
    output.putInt(parts.size());
    parts.forEach(part -> part.write(output));
    rows.write(output);
  }

  public LoadProgress withPart(LoadPart part) {
    return parts.contains(part)
        ? this
        : new LoadProgress(Stream.concat(parts.stream(), Stream.of(part)).toList(), rows);
  }

  public LoadProgress withRows(RowRanges.Range range) {
    return new LoadProgress(parts, rows.with(range));
  }
}
