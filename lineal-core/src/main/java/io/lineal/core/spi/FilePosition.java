package io.lineal.core.spi;

/**
 * Where a {@linkplain RecordStore#scanFiles scan in file order} resumes. It is valid only at the
 * store that returned it, and only until that is closed.
 *
 * @param address the scan has passed every record that is stored below it
 * @param endAddress bounds the scan, which writes could otherwise outrun
 */
public record FilePosition(long address, long endAddress) {
  public static final FilePosition START = new FilePosition(0, Long.MAX_VALUE);

  /** The position of a scan that is omitted. */
  public static final FilePosition NONE = finishAt(0);

  public static FilePosition finishAt(long address) {
    return new FilePosition(address, address);
  }

  public boolean isFinished() {
    return address >= endAddress;
  }
}
