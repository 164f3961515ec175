package io.lineal.store.log;

import io.lineal.encryption.Keyring;
import io.lineal.store.disk.StoreDirectory;
import io.lineal.store.disk.StoreFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The two copies of the {@link Manifest}. Each write overwrites one and then the other, so a crash
 * tears at most one, and either survives damage to the other. Overwriting, unlike a rename, needs
 * no space and no commit of the file system's journal. All methods block.
 */
final class ManifestFiles {
  static final List<String> NAMES = List.of("manifest.0", "manifest.1");

  private static final int MAX_BYTES = 64 << 20;

  private final StoreDirectory directory;

  /** In the order of writing: the last has the latest manifest that is known to be durable. */
  private final List<StoreFile> files = new ArrayList<>();

  private final Set<Long> openedKeyIds = new HashSet<>();

  ManifestFiles(StoreDirectory directory) {
    this.directory = directory;
  }

  /** Opens the copies, and returns the later intact manifest, if there is one. */
  @Nullable Manifest open(Keyring keyring) throws IOException {
    Manifest latest = null;
    for (String name : NAMES) {
      StoreFile file = directory.openFile(name);
      files.addFirst(file);
      byte[] bytes = readCopy(file);
      Manifest manifest = Manifest.decode(bytes, directory + "/" + name, keyring);
      if (manifest != null) {
        openedKeyIds.add(Manifest.getMasterKeyId(bytes));
      }
      if (manifest != null && (latest == null || manifest.revision() > latest.revision())) {
        latest = manifest;
        files.addLast(files.removeFirst());
      }
    }
    return latest;
  }

  /** Returns the master keys of the copies that {@link #open} read. It does not block. */
  Set<Long> getOpenedKeyIds() {
    return openedKeyIds;
  }

  /** Makes the manifest that {@link #open} returned durable; its writer may have been killed. */
  void syncLatest() throws IOException {
    files.getLast().sync();
    directory.sync();
  }

  /**
   * After a failure it may be called again with the same {@code manifest}.
   *
   * @param truncates true to erase the end of an earlier, longer manifest
   */
  void write(byte[] manifest, boolean truncates) throws IOException {
    for (int count = 0; count < NAMES.size(); count++) {
      files.getFirst().write(0, manifest, manifest.length);
      if (truncates) {
        files.getFirst().truncate(manifest.length);
      }
      files.getFirst().sync();
      files.addLast(files.removeFirst());
    }
  }

  void close() {
    files.forEach(StoreFile::close);
  }

  /** Returns no bytes if the copy is unreadable or truncated. */
  private static byte[] readCopy(StoreFile file) {
    try {
      byte[] firstBlock = new byte[StoreFile.BLOCK_BYTES];
      var _ = file.read(0, firstBlock, firstBlock.length);
      byte[] bytes = new byte[Math.clamp(Manifest.getLength(firstBlock), 1, MAX_BYTES)];
      return file.read(0, bytes, bytes.length) == bytes.length ? bytes : new byte[0];
    } catch (IOException _) {
      return new byte[0];
    }
  }
}
