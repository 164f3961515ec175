package io.lineal.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.alias.AliasLookup;
import io.lineal.protocol.alias.Aliases;
import io.lineal.protocol.alias.ReservedField;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies the options and the session of a read by alias. It is public for the front ends. */
@FunctionalInterface
public interface AliasReader {
  /** See {@link LinealClient#getAsync(Key, ReadOptions, Session)}. */
  CompletableFuture<VersionedRecord> read(Key key, ReadOptions options, @Nullable Session session);

  /** See {@link RecordOperations#getByAliasAsync}. */
  default CompletableFuture<Optional<VersionedRecord>> findRecord(
      String alias, ReadOptions options, @Nullable Session session) {
    if (options.minVersion() != 0 || options.borrowed()) {
      throw new IllegalArgumentException(
          "a read by alias takes neither a minimum version nor a borrowed record");
    }
    List<byte[]> names = options.fieldNames();
    ReadOptions entryOptions = new ReadOptions(options.level(), 0, null, options.timeout(), false);
    ReadOptions ownerOptions =
        names == null
            ? options
            : options.withFields(
                Stream.concat(names.stream(), Stream.of(ReservedField.ALIASES.copyName()))
                    .toList());
    // I6: a token lists records and no entries, so a local miss may be behind the session.
    boolean confirmsMiss =
        session != null && options.level() != ReadLevel.ANY && !session.getToken().isEmpty();
    CompletableFuture<VersionedRecord> entry =
        read(Aliases.createEntryKey(alias), entryOptions, null);
    return AliasLookup.findRecord(
            alias, entry, key -> read(key, ownerOptions, session), VersionedRecord::getEncoding)
        .thenCompose(
            found ->
                found.isEmpty()
                        && confirmsMiss
                        && options.level() != ReadLevel.LATEST
                        && entry.join().getLevel() != ReadLevel.LATEST
                    ? findRecord(alias, options.withLevel(ReadLevel.LATEST), session)
                    : completedFuture(
                        names == null ? found : found.map(record -> record.selectFields(names))));
  }
}
