package io.lineal.store.log;

import static java.util.Objects.requireNonNull;

import io.lineal.encryption.Keyring;
import io.lineal.store.disk.StoreDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Lets a test find the file offset of a text in an encrypted store. */
public final class PlaintextFiles {
  private PlaintextFiles() {}

  /** Returns a copy of the file {@code name}, with the entries decrypted if a manifest lists it. */
  public static byte[] decryptFile(
      StoreDirectory directory, Keyring keyring, String name, byte[] stored) {
    byte[] bytes = stored.clone();
    EntryCodec codec = new EntryCodec();
    for (Segment segment : readManifest(directory, keyring).segments()) {
      if (Segment.getFileName(segment.fileNumber).equals(name)) {
        int offset = 0;
        while (codec.tryOpenEntry(bytes, offset, segment.dataLength, segment, offset)) {
          offset += EntryCodec.getStoredLength(bytes, offset, segment);
        }
      }
    }
    return bytes;
  }

  /** Flips a bit of the first entry of {@code 0.segment}, and corrects that entry's checksum. */
  public static void forgeFirstEntry(StoreDirectory directory, Keyring keyring, byte[] stored) {
    stored[EntryCodec.getLength(stored, 0) - 1] ^= 1;
    Segment segment = readManifest(directory, keyring).segments().getFirst();
    new EntryCodec().putChecksum(stored, 0, segment, 0);
  }

  private static Manifest readManifest(StoreDirectory directory, Keyring keyring) {
    try {
      return requireNonNull(new ManifestFiles(directory).open(keyring));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
