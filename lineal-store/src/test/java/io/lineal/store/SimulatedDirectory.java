package io.lineal.store;

import static java.util.Objects.requireNonNull;

import io.lineal.encryption.Keyring;
import io.lineal.store.disk.StoreDirectory;
import io.lineal.store.disk.StoreFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Files in memory. A power loss keeps any subset of the sectors that were written since a file's
 * last sync, in any order, and any subset of the names that changed since the directory's.
 */
final class SimulatedDirectory implements StoreDirectory {
  private static final int SECTOR_BYTES = 512;

  private final Map<String, Contents> files = new TreeMap<>();
  private Map<String, Contents> durableFiles = new TreeMap<>();
  private Runnable onChange = () -> {};
  private boolean full;
  private boolean failingSyncs;
  private boolean corruptingSectors;
  private Keyring keyring = Keyring.createEmpty();

  /** A write of one sector, or a truncation if {@code bytes} is empty. */
  private record Change(int offset, byte[] bytes) {
    byte[] applyTo(byte[] target) {
      int length = bytes.length == 0 ? offset : Math.max(target.length, offset + bytes.length);
      byte[] result = length == target.length ? target : Arrays.copyOf(target, length);
      System.arraycopy(bytes, 0, result, offset, bytes.length);
      return result;
    }
  }

  private static final class Contents {
    private final List<Change> unsyncedChanges = new ArrayList<>();
    private final Set<Integer> failedOffsets = new TreeSet<>();
    private byte[] durableBytes;
    private byte[] bytes;
    private int unreadableOffset = -1;

    private Contents(byte[] initialBytes) {
      durableBytes = initialBytes;
      bytes = initialBytes.clone();
    }
  }

  /** Sets the keys with which a machine opens this directory or one of its crash images. */
  void setKeyring(Keyring newKeyring) {
    keyring = newKeyring;
  }

  Keyring getKeyring() {
    return keyring;
  }

  /** Sets what runs after every write, truncation, sync, creation and deletion. */
  void setChangeListener(Runnable listener) {
    onChange = listener;
  }

  /** While the disk is full, no file can be created or grow. */
  void setFull(boolean isFull) {
    full = isFull;
  }

  /** A sync that fails loses the writes before it, as Linux may. */
  void setFailingSyncs(boolean failing) {
    failingSyncs = failing;
  }

  /** Makes a power loss leave random bytes in the first unsynced sector of each file. */
  void enableSectorCorruption() {
    corruptingSectors = true;
  }

  /** Makes every read that includes the sector at {@code offset} fail. */
  void setUnreadableSector(String name, int offset) {
    requireNonNull(files.get(name)).unreadableOffset = offset / SECTOR_BYTES * SECTOR_BYTES;
  }

  void clearUnreadableSectors() {
    files.values().forEach(file -> file.unreadableOffset = -1);
  }

  /** Returns the number of different sectors that have failed a read since the file's last sync. */
  int getFailedSectorCount(String name) {
    return requireNonNull(files.get(name)).failedOffsets.size();
  }

  /** Returns the file's bytes, which a test may change. */
  byte[] getBytes(String name) {
    return requireNonNull(files.get(name)).bytes;
  }

  long getTotalBytes() {
    return files.values().stream().mapToLong(file -> file.bytes.length).sum();
  }

  /** Returns what a power loss at this moment could leave. */
  SimulatedDirectory createCrashImage(Random random) {
    SimulatedDirectory image = new SimulatedDirectory();
    image.keyring = keyring;
    TreeSet<String> names = new TreeSet<>(files.keySet());
    names.addAll(durableFiles.keySet());
    for (String name : names) {
      Contents file = (random.nextBoolean() ? files : durableFiles).get(name);
      if (file != null) {
        double keptFraction = List.of(0.0, 0.5, 0.98, 1.0).get(random.nextInt(4));
        byte[] bytes = file.durableBytes.clone();
        for (Change change : file.unsyncedChanges) {
          bytes = random.nextDouble() < keptFraction ? change.applyTo(bytes) : bytes;
        }
        if (corruptingSectors && !file.unsyncedChanges.isEmpty()) {
          byte[] sector = new byte[SECTOR_BYTES];
          random.nextBytes(sector);
          bytes = new Change(file.unsyncedChanges.getFirst().offset(), sector).applyTo(bytes);
        }
        image.files.put(name, new Contents(bytes));
      }
    }
    image.durableFiles = new TreeMap<>(image.files);
    return image;
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public StoreFile openFile(String name) throws IOException {
    if (!files.containsKey(name)) {
      checkSpace();
      files.put(name, new Contents(new byte[0]));
      onChange.run();
    }
    return new OpenFile(requireNonNull(files.get(name)));
  }

  @Override
  public void deleteFile(String name) {
    files.remove(name);
    onChange.run();
  }

  @Override
  public void sync() {
    durableFiles = new TreeMap<>(files);
    onChange.run();
  }

  private void checkSpace() throws IOException {
    if (full) {
      throw new IOException("No space left on device");
    }
  }

  private final class OpenFile implements StoreFile {
    private final Contents file;
    private boolean closed;

    private OpenFile(Contents file) {
      this.file = file;
    }

    @Override
    public int read(long offset, byte[] target, int length) throws IOException {
      if (closed) {
        throw new IOException("Bad file descriptor");
      }
      if (file.unreadableOffset >= 0
          && file.unreadableOffset < offset + length
          && offset < file.unreadableOffset + SECTOR_BYTES) {
        file.failedOffsets.add(file.unreadableOffset);
        throw new IOException("Input/output error");
      }
      int count = Math.clamp(file.bytes.length - offset, 0, length);
      System.arraycopy(file.bytes, (int) Math.min(offset, file.bytes.length), target, 0, count);
      return count;
    }

    @Override
    public void write(long offset, byte[] source, int length) throws IOException {
      if (closed || offset % BLOCK_BYTES != 0 || length % BLOCK_BYTES != 0) {
        throw new AssertionError("invalid write of " + length + " bytes at " + offset);
      }
      if (offset + length > file.bytes.length && !full) {
        file.bytes = Arrays.copyOf(file.bytes, (int) offset + length);
      }
      for (int done = 0; done < length; done += SECTOR_BYTES) {
        if (offset + done >= file.bytes.length) {
          checkSpace();
        }
        addChange(
            new Change((int) offset + done, Arrays.copyOfRange(source, done, done + SECTOR_BYTES)));
      }
      onChange.run();
    }

    @Override
    public void truncate(long length) {
      addChange(new Change((int) length, new byte[0]));
      onChange.run();
    }

    @Override
    public void sync() throws IOException {
      file.unsyncedChanges.clear();
      file.failedOffsets.clear();
      if (failingSyncs) {
        file.bytes = file.durableBytes.clone();
        throw new IOException("Input/output error");
      }
      file.durableBytes = file.bytes.clone();
      onChange.run();
    }

    @Override
    public void close() {
      closed = true;
    }

    private void addChange(Change change) {
      file.unsyncedChanges.add(change);
      file.bytes = change.applyTo(file.bytes);
    }
  }
}
