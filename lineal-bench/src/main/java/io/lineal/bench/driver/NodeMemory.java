package io.lineal.bench.driver;

/**
 * The memory of one storage node.
 *
 * @param residentBytes the peak resident size since the process started
 * @param pageCacheBytes the cached pages of the files in its data directory
 */
public record NodeMemory(long residentBytes, long pageCacheBytes) {
  public long getTotalBytes() {
    return residentBytes + pageCacheBytes;
  }
}
