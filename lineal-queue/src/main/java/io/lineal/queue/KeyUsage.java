package io.lineal.queue;

import io.lineal.queue.journal.LedgerStore;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;

/**
 * The master keys of what a queue node stores. The node has none of them; it reads their IDs from
 * the ledger chains.
 *
 * @param masterKeyIds those of the site's untrimmed entries, with 0 for no encryption
 * @param staleBytes the size of the files that may have trimmed entries of other keys, or of none
 */
public record KeyUsage(List<Long> masterKeyIds, long staleBytes) {
  /** Covers the delay until a node applies a trim, and the difference between the clocks. */
  private static final Duration TRIM_MARGIN = Duration.ofSeconds(10);

  static KeyUsage measure(Collection<LedgerChain> chains, LedgerStore store) {
    return new KeyUsage(listKeyIds(chains), store.getBytesCreatedBefore(getCutoffMillis(chains)));
  }

  /**
   * Returns the creation time before which a file is to be replaced now, or 0. Replacement waits
   * for the last log's trim, because each trim would otherwise cause a pass over all files.
   */
  static long getDueCutoffMillis(Collection<LedgerChain> chains, long nowMillis) {
    long cutoffMillis = getCutoffMillis(chains);
    return cutoffMillis != 0 && nowMillis > cutoffMillis && listKeyIds(chains).size() == 1
        ? cutoffMillis
        : 0;
  }

  private static long getCutoffMillis(Collection<LedgerChain> chains) {
    long trimMillis = chains.stream().mapToLong(LedgerChain::keyTrimMillis).max().orElse(0);
    return trimMillis == 0 ? 0 : trimMillis + TRIM_MARGIN.toMillis();
  }

  private static List<Long> listKeyIds(Collection<LedgerChain> chains) {
    return chains.stream().flatMap(chain -> chain.listMasterKeyIds().stream()).distinct().toList();
  }

  void write(DataOutput output) throws IOException {
    MetadataEncoding.writeList(output, masterKeyIds, DataOutput::writeLong);
    output.writeLong(staleBytes);
  }

  static KeyUsage read(DataInput input) throws IOException {
    return new KeyUsage(MetadataEncoding.readList(input, DataInput::readLong), input.readLong());
  }
}
