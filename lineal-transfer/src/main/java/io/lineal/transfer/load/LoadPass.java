package io.lineal.transfer.load;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.LoadBatch;
import io.lineal.core.format.LoadPart;
import io.lineal.core.format.LoadResult;
import io.lineal.core.format.LoadRow;
import io.lineal.core.format.RowRanges;
import io.lineal.core.format.RowRanges.Range;
import io.lineal.core.spi.Transport;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Slots;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** L2: numbers the rows of one reading of a part, and sends those that some replica lacks. */
final class LoadPass implements RowSource.Sink {
  private static final int BATCH_BYTES = Transport.CATCH_UP_MESSAGE_BYTES - (1 << 10);

  private final LoadPart part;
  private final long version;
  private final int origin;
  private final BatchWindow window;
  private final LoadListener listener;
  private final List<PartitionBatcher> batchers = new ArrayList<>();
  private final long endRowNumber;
  private long nextRowNumber;

  private record SentRow(long rowNumber, long position, Key key) {}

  /** {@code missingRows} is indexed by partition. */
  LoadPass(
      LoadPart part,
      long version,
      int origin,
      List<RowRanges> missingRows,
      BatchWindow window,
      LoadListener listener) {
    this.part = part;
    this.version = version;
    this.origin = origin;
    this.window = window;
    this.listener = listener;
    this.nextRowNumber = part.getRange().first();
    this.endRowNumber = part.getRange().end();
    missingRows.forEach(rows -> batchers.add(new PartitionBatcher(batchers.size(), rows)));
  }

  @Override
  public void addRow(Key key, byte[] record, long position) throws IOException {
    if (nextRowNumber == endRowNumber) {
      throw new IOException(
          "a part of %s has at most %s rows"
              .formatted(part.count(), endRowNumber - part.getRange().first()));
    }
    SentRow row = new SentRow(nextRowNumber++, position, key);
    PartitionBatcher batcher = batchers.get(Slots.getPartition(key.getSlot(), batchers.size()));
    if (batcher.advanceTo(row.rowNumber)) {
      listener.beforeRowSent();
      int masterSite = RecordFormat.getMasterSite(record, 0);
      RecordFormat.setState(record, version, masterSite, RecordFormat.isPresent(record, 0));
      RecordFormat.setLastMutation(record, origin, LoadRow.toSequence(row.rowNumber));
      RecordFormat.setWriter(record, masterSite, /* writerCount= */ 0);
      batcher.addRow(row, LoadRow.encode(key, record));
    }
  }

  /** Sends the batches that extend to the end of the part, and waits for all. */
  void finishPass() throws IOException {
    for (PartitionBatcher batcher : batchers) {
      var _ = batcher.advanceTo(endRowNumber);
    }
    window.awaitAll();
  }

  private void handleResult(List<SentRow> rows, LoadResult result) throws IOException {
    for (LoadResult.Duplicate duplicate : result.duplicates()) {
      SentRow first = rows.getFirst();
      SentRow probe = new SentRow(duplicate.batchRowNumber(), 0, first.key);
      SentRow row =
          rows.get(
              Collections.binarySearch(rows, probe, Comparator.comparingLong(SentRow::rowNumber)));
      listener.onDuplicate(
          row.position,
          row.key,
          row.rowNumber < duplicate.storedRowNumber(),
          part.findIndexOf(duplicate.storedRowNumber()));
    }
    listener.onRowsStored(rows.size());
  }

  /** Divides one partition's missing ranges into batches. */
  private final class PartitionBatcher {
    private final int partition;

    /** The first one starts at the open batch. */
    private final ArrayDeque<Range> missingRanges;

    private final ByteSink encodedRows = new ByteSink(0);
    private List<SentRow> rows = new ArrayList<>();

    private PartitionBatcher(int partition, RowRanges missingRows) {
      this.partition = partition;
      this.missingRanges = new ArrayDeque<>(missingRows.ranges());
    }

    /** Sends the ranges before {@code rowNumber}, and returns true if that row is missing. */
    private boolean advanceTo(long rowNumber) throws IOException {
      while (!missingRanges.isEmpty() && missingRanges.getFirst().end() <= rowNumber) {
        sendBatch(missingRanges.removeFirst());
      }
      return !missingRanges.isEmpty() && missingRanges.getFirst().contains(rowNumber);
    }

    private void addRow(SentRow row, byte[] encodedRow) throws IOException {
      if (!rows.isEmpty() && encodedRows.size() + encodedRow.length > BATCH_BYTES) {
        Range range = missingRanges.removeFirst();
        missingRanges.addFirst(new Range(row.rowNumber, range.end()));
        sendBatch(new Range(range.first(), row.rowNumber));
      }
      rows.add(row);
      encodedRows.put(encodedRow);
    }

    private void sendBatch(Range range) throws IOException {
      LoadBatch batch = LoadBatch.create(part, range, encodedRows);
      List<SentRow> sentRows = rows;
      rows = new ArrayList<>();
      encodedRows.clear();
      window.submitBatch(partition, batch, result -> handleResult(sentRows, result));
    }
  }
}
