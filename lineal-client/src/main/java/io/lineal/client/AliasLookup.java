package io.lineal.client;

import static java.util.Objects.requireNonNull;

import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.alias.AliasEntry;
import io.lineal.protocol.alias.Aliases;
import io.lineal.protocol.alias.ReservedField;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * I6: reads the entry of an alias, then the owner that it names, and completes with the owner if
 * that lists the alias. It is the callback of both reads, because a chain of futures costs the I/O
 * thread more than a read does (journal/aliases.md).
 */
final class AliasLookup extends GuardedFuture<Optional<VersionedRecord>> implements ReadCallback {
  private final AliasReader reader;
  private final Key entryKey;
  private final @Nullable Session session;
  private ReadOptions options;

  /** I6: a token lists records and no entries, so a local miss may be behind the session. */
  private boolean verifiesMiss;

  private boolean isReadingEntry;

  AliasLookup(AliasReader reader, String alias, ReadOptions options, @Nullable Session session) {
    this.reader = reader;
    this.options = options;
    this.session = session;
    entryKey = Aliases.createEntryKey(alias);
    verifiesMiss =
        session != null
            && options.level() != ReadLevel.ANY
            && options.level() != ReadLevel.LATEST
            && !session.getToken().isEmpty();
  }

  void readEntry() {
    isReadingEntry = true;
    ReadOptions entryOptions =
        options.fieldNames() == null
            ? options
            : new ReadOptions(options.level(), 0, null, options.timeout(), false);
    reader.read(entryKey, entryOptions, null, this);
  }

  @Override
  public void handleRead(int index, @Nullable VersionedRecord record, @Nullable Throwable failure) {
    try {
      if (failure != null) {
        completeExceptionally(failure);
      } else if (isReadingEntry) {
        handleEntry(requireNonNull(record));
      } else {
        handleOwner(requireNonNull(record));
      }
    } catch (RuntimeException | Error e) {
      completeExceptionally(e);
    }
  }

  private void handleEntry(VersionedRecord entry) {
    verifiesMiss &= entry.getLevel() != ReadLevel.LATEST;
    Key ownerKey = AliasEntry.findOwner(entry.getEncoding());
    if (ownerKey == null) {
      handleMiss();
      return;
    }
    isReadingEntry = false;
    List<byte[]> names = options.fieldNames();
    ReadOptions ownerOptions =
        names == null
            ? options
            : options.withFields(
                Stream.concat(names.stream(), Stream.of(ReservedField.ALIASES.copyName()))
                    .toList());
    reader.read(ownerKey, ownerOptions, session, this);
  }

  private void handleOwner(VersionedRecord borrowed) {
    if (!Aliases.listsAlias(borrowed.getEncoding(), entryKey)) {
      handleMiss();
      return;
    }
    byte[] encoding = Arrays.copyOf(borrowed.getEncoding(), borrowed.getEncodedLength());
    VersionedRecord owner = new VersionedRecord(borrowed.getKey(), encoding, borrowed.getLevel());
    List<byte[]> names = options.fieldNames();
    complete(Optional.of(names == null ? owner : owner.selectFields(names)));
  }

  private void handleMiss() {
    if (verifiesMiss) {
      verifiesMiss = false;
      options = options.withLevel(ReadLevel.LATEST);
      readEntry();
    } else {
      complete(Optional.empty());
    }
  }
}
