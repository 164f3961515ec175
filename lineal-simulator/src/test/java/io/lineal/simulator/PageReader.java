package io.lineal.simulator;

import static java.util.Objects.requireNonNull;

import io.lineal.core.spi.FilePage;
import io.lineal.core.spi.FilePosition;
import io.lineal.core.spi.RecordReader.MutationFilter;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Reads the pages of the scans of a {@link SimulatedStore}. */
final class PageReader {
  private final Environment environment;
  private final SimulatedDisk disk;

  PageReader(Environment environment, SimulatedDisk disk) {
    this.environment = environment;
    this.disk = disk;
  }

  /** Examines one key, and sometimes finishes early. */
  FilePage readFilePage(FilePosition from, MutationFilter filter) {
    Key key =
        disk.getKeys().stream()
            .filter(candidate -> disk.getAddress(candidate) >= from.address())
            .min(Comparator.comparingLong(disk::getAddress))
            .orElse(null);
    if (key == null
        || disk.getAddress(key) >= from.endAddress()
        || RecordFormat.isDamaged(requireNonNull(disk.getValue(key)), 0)
        || environment.drawFault(0.1)) {
      return new FilePage(List.of(), FilePosition.finishAt(from.address()));
    }
    environment.count(Coverage.COPY_IN_FILE_ORDER);
    byte[] record = requireNonNull(disk.getValue(key)).clone();
    return new FilePage(
        isAccepted(filter, record) ? List.of(new ScanPage.Entry(key, record)) : List.of(),
        new FilePosition(
            disk.getAddress(key) + 1, Math.min(from.endAddress(), 2 * disk.getChangeCount())));
  }

  private static boolean isAccepted(MutationFilter filter, byte[] record) {
    return filter.accepts(RecordFormat.getOrigin(record, 0), RecordFormat.getSequence(record, 0));
  }

  /** Examines one to three keys, so that other changes interleave with a scan. */
  ScanPage readPage(ScanPosition from, long minAddress, int maxBytes, MutationFilter filter) {
    List<ScanPage.Entry> entries = new ArrayList<>();
    int remainingKeyCount = environment.random.nextInt(1, 4);
    long remainingBytes = maxBytes;
    for (Key key : disk.getKeys()) {
      int slotOrder = Integer.compare(key.getSlot(), from.slot());
      if (slotOrder < 0
          || disk.getAddress(key) < minAddress
          || (slotOrder == 0 && Arrays.compareUnsigned(key.getBytes(), from.afterKey()) <= 0)) {
        continue;
      }
      byte[] record = requireNonNull(disk.getValue(key));
      if (isAccepted(filter, record)) {
        entries.add(new ScanPage.Entry(key, record.clone()));
        remainingBytes -= record.length;
      }
      if (--remainingKeyCount == 0 || remainingBytes <= 0) {
        return new ScanPage(entries, ScanPosition.after(key));
      }
    }
    return new ScanPage(entries, null);
  }
}
