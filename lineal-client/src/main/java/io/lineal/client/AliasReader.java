package io.lineal.client;

import io.lineal.protocol.Key;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The source of the two reads of a read by alias. It is public for the front ends. */
@FunctionalInterface
public interface AliasReader {
  /** See {@link LinealClient#getBorrowed}. */
  void read(Key key, ReadOptions options, @Nullable Session session, ReadCallback callback);

  /** See {@link RecordOperations#getByAliasAsync}. */
  default CompletableFuture<Optional<VersionedRecord>> findRecord(
      String alias, ReadOptions options, @Nullable Session session) {
    if (options.minVersion() != 0 || options.borrowed()) {
      throw new IllegalArgumentException(
          "a read by alias takes neither a minimum version nor a borrowed record");
    }
    AliasLookup lookup = new AliasLookup(this, alias, options, session);
    lookup.readEntry();
    return lookup;
  }
}
