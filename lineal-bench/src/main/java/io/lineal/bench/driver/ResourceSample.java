package io.lineal.bench.driver;

/**
 * The servers' resource use at one instant. CPU time, {@code diskWrittenBytes} and {@code wanBytes}
 * are totals that never decrease, also when a process ends.
 */
public record ResourceSample(
    double storageCpuSeconds,
    double queueCpuSeconds,
    double proxyCpuSeconds,
    long storageResidentBytes,
    long queueResidentBytes,
    long storageDiskBytes,
    long queueDiskBytes,
    long diskWrittenBytes,
    long wanBytes) {

  public long getResidentBytes() {
    return storageResidentBytes + queueResidentBytes;
  }

  public long getDiskBytes() {
    return storageDiskBytes + queueDiskBytes;
  }
}
