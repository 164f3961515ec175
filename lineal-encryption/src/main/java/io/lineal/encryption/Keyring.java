package io.lineal.encryption;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The master keys of a process, which can change while it runs. Thread-safe. */
public final class Keyring {
  private final Source source;
  private final CompletableFuture<MissingKeyException> missingKey = new CompletableFuture<>();
  private volatile MasterKeys currentKeys = MasterKeys.EMPTY;

  /**
   * Every key that the source has had. Data under a key that was removed too early stays usable.
   */
  private volatile MasterKeys knownKeys = MasterKeys.EMPTY;

  private volatile BooleanSupplier isEncryptionAllowed = () -> true;

  /** Where master keys come from. {@code toString} names it in messages. */
  @FunctionalInterface
  public interface Source {
    /** May block. */
    MasterKeys readKeys() throws IOException;
  }

  private record FixedSource(MasterKeys keys) implements Source {
    @Override
    public MasterKeys readKeys() {
      return keys;
    }

    @Override
    public String toString() {
      return "this process";
    }
  }

  private Keyring(Source source, MasterKeys keys) {
    this.source = source;
    setKeys(keys);
  }

  public static Keyring load(Source source) throws IOException {
    return new Keyring(source, source.readKeys());
  }

  /** Returns a keyring that reads {@code source} only once some data needs a key. */
  public static Keyring createLazy(Source source) {
    return new Keyring(source, MasterKeys.EMPTY);
  }

  public static Keyring of(MasterKeys keys) {
    return new Keyring(new FixedSource(keys), keys);
  }

  /** Returns a keyring with which nothing is encrypted. */
  public static Keyring createEmpty() {
    return of(MasterKeys.EMPTY);
  }

  /** Reads the source again. After an exception the keys are unchanged. Blocks. */
  public synchronized void reload() throws IOException {
    MasterKeys keys = source.readKeys();
    if (keys.keys().isEmpty() && !currentKeys.keys().isEmpty()) {
      throw new IOException(source + " no longer exists");
    }
    setKeys(keys);
  }

  /** New data stays plaintext while {@code condition} is false. It must not block. */
  public void setEncryptionCondition(BooleanSupplier condition) {
    isEncryptionAllowed = condition;
  }

  /** Returns what the source last had. */
  public MasterKeys getCurrentKeys() {
    return currentKeys;
  }

  /** Returns the key for new data, or null if that is not to be encrypted. */
  public @Nullable MasterKey findActiveKey() {
    MasterKey key = currentKeys.activeKey();
    return key != null && isEncryptionAllowed.getAsBoolean() ? key : null;
  }

  /** Returns the ID of {@link #findActiveKey}, or {@link MasterKey#NO_KEY_ID}. */
  public long getActiveKeyId() {
    return MasterKey.getIdOf(findActiveKey());
  }

  /**
   * Returns the master key {@code id}. If it is unknown, this blocks to read the source again.
   *
   * @param subject names the data that needs the key, for the exception
   */
  public MasterKey getKey(long id, String subject) throws MissingKeyException {
    MasterKey key = knownKeys.findKey(id);
    return key != null ? key : reloadKey(id, subject);
  }

  /** Returns the data key whose wrapped form is at {@code offset}, or null if that is damaged. */
  public @Nullable DataKey tryUnwrapKey(byte[] bytes, int offset, String subject)
      throws MissingKeyException {
    return getKey(DataKey.readMasterKeyId(bytes, offset), subject).tryUnwrap(bytes, offset);
  }

  /** Completes with the first exception of {@link #getKey}. */
  public CompletionStage<MissingKeyException> getMissingKey() {
    return missingKey;
  }

  private MasterKey reloadKey(long id, String subject) throws MissingKeyException {
    String cause;
    try {
      reload();
      cause =
          source + (currentKeys.keys().isEmpty() ? " has none" : " has only " + currentKeys.keys());
    } catch (IOException e) {
      cause = String.valueOf(e.getMessage());
    }
    MasterKey key = knownKeys.findKey(id);
    if (key != null) {
      return key;
    }
    MissingKeyException failure =
        new MissingKeyException(
            "%s is encrypted with master key %s, but %s. The data is not damaged; supply that key"
                .formatted(subject, MasterKey.formatId(id), cause));
    missingKey.complete(failure);
    throw failure;
  }

  private void setKeys(MasterKeys keys) {
    knownKeys = knownKeys.withKeys(keys.keys());
    currentKeys = keys;
    if (!keys.keys().isEmpty()) {
      CipherWarmUp.startOnce();
    }
  }
}
