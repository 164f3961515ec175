package io.lineal.store;

import io.lineal.encryption.Keyring;
import io.lineal.encryption.MasterKey;
import io.lineal.encryption.MasterKeys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Master keys that a test changes while a store runs. Earlier keys stay available. */
final class TestKeys {
  private MasterKeys keys = MasterKeys.EMPTY;
  private final Keyring keyring;

  /** How a test's store is encrypted. */
  enum Mode {
    PLAINTEXT,
    ENCRYPTED,
    /** The active key changes during the test. */
    ROTATING
  }

  TestKeys() {
    try {
      keyring = Keyring.load(() -> keys);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Keyring getKeyring() {
    return keyring;
  }

  /** Returns the new key. */
  MasterKey activateNewKey() {
    MasterKey key = MasterKey.generate();
    setKeys(new MasterKeys(List.of(key), key).withKeys(keys.keys()));
    return key;
  }

  void disableEncryption() {
    setKeys(new MasterKeys(keys.keys(), null));
  }

  private void setKeys(MasterKeys newKeys) {
    keys = newKeys;
    try {
      keyring.reload();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
