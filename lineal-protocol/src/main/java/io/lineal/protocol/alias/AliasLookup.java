package io.lineal.protocol.alias;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lineal.protocol.Key;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** I6: finds the record that has an alias, with two reads. */
public final class AliasLookup {
  private AliasLookup() {}

  /**
   * Reads the owner that the entry of {@code alias} names, and returns it if it lists the alias.
   *
   * @param getEncoding returns the {@link io.lineal.protocol.RecordFormat} encoding of a result
   */
  public static <R> CompletableFuture<Optional<R>> findRecord(
      String alias,
      CompletableFuture<R> entryRead,
      Function<Key, CompletableFuture<R>> readOwner,
      Function<R, byte[]> getEncoding) {
    return entryRead
        .thenCompose(
            result -> {
              Key ownerKey = AliasEntry.findOwner(getEncoding.apply(result));
              return ownerKey == null
                  ? completedFuture(Optional.<R>empty())
                  : readOwner.apply(ownerKey).thenApply(Optional::of);
            })
        .thenApply(
            found ->
                found.filter(
                    owner -> Aliases.listAliases(getEncoding.apply(owner)).contains(alias)));
  }
}
