package io.lineal.bench.verify;

import io.lineal.bench.workload.KeyOwnership;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;

/**
 * The records of a share that differ from loaded ones, saved for the next run. That run uses a slot
 * only if its digest matches the store's, so an outdated file costs only a scan.
 *
 * <p>For each slot the file has the hash of its other keys, and then its changed users. It ends
 * with the offsets of the slots and of their end, and the next ID to insert.
 */
public final class StateFile {
  private final MemorySegment bytes;
  private final int firstSlot;
  private final int fieldCount;
  private final long[] offsets;
  private final long nextInsertId;

  /**
   * One slot's part of the file.
   *
   * @param otherHash the sum of the content hashes of the keys that are not users
   */
  record Slot(long otherHash, List<ExpectedRecord> changedUsers) {}

  private StateFile(MemorySegment bytes, ExpectedState state) {
    this.bytes = bytes;
    firstSlot = state.getOwnership().getFirstSlot();
    fieldCount = state.getWorkload().record().fieldCount();
    offsets = new long[state.getOwnership().getEndSlot() - firstSlot + 1];
    ByteBuffer trailer =
        bytes.asSlice(bytes.byteSize() - (offsets.length + 1L) * Long.BYTES).asByteBuffer();
    Arrays.setAll(offsets, _ -> trailer.getLong());
    nextInsertId = trailer.getLong();
  }

  /** Returns the file in {@code directory} for the keys of {@code state}. */
  public static Path getPath(Path directory, ExpectedState state) {
    return directory.resolve(
        String.format(
            Locale.ROOT,
            "%s%d-%d-%d.state",
            state.getKeySpace().getPrefix().replace(':', '-'),
            state.getWorkload().recordCount(),
            state.getOwnership().getFirstSlot(),
            state.getOwnership().getEndSlot()));
  }

  static StateFile read(Path path, ExpectedState state) {
    try (FileChannel channel = FileChannel.open(path)) {
      return new StateFile(
          channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto()), state);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + path, e);
    } catch (IndexOutOfBoundsException e) {
      throw new IllegalStateException(path + " is truncated; delete it", e);
    }
  }

  static void write(Path path, ExpectedState state, IntFunction<Slot> slots) throws IOException {
    KeyOwnership ownership = state.getOwnership();
    Path temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
    long userBytes = computeUserBytes(state.getWorkload().record().fieldCount());
    List<Long> offsets = new ArrayList<>(List.of(0L));
    try (DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(temporaryPath)))) {
      for (int number = ownership.getFirstSlot(); number < ownership.getEndSlot(); number++) {
        Slot slot = slots.apply(number);
        output.writeLong(slot.otherHash());
        for (ExpectedRecord user : slot.changedUsers()) {
          writeUser(output, user);
        }
        offsets.add(offsets.getLast() + Long.BYTES + userBytes * slot.changedUsers().size());
      }
      for (long offset : offsets) {
        output.writeLong(offset);
      }
      output.writeLong(state.getInsertedKeys().getNextKeyId());
    }
    Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
  }

  long getNextInsertId() {
    return nextInsertId;
  }

  /** Thread-safe. */
  Slot readSlot(int slot) {
    long offset = offsets[slot - firstSlot];
    ByteBuffer input = bytes.asSlice(offset, offsets[slot - firstSlot + 1] - offset).asByteBuffer();
    long otherHash = input.getLong();
    List<ExpectedRecord> users = new ArrayList<>();
    while (input.hasRemaining()) {
      int[] writeIds = new int[fieldCount];
      Arrays.setAll(writeIds, _ -> input.getInt());
      users.add(new ExpectedRecord(input.getInt(), input.getLong(), input.get(), writeIds));
    }
    return new Slot(otherHash, users);
  }

  private static void writeUser(DataOutputStream output, ExpectedRecord user) throws IOException {
    for (int writeId : user.writeIds()) {
      output.writeInt(writeId);
    }
    output.writeInt((int) user.keyId());
    output.writeLong(user.version());
    output.writeByte(user.masterSite());
  }

  private static long computeUserBytes(int fieldCount) {
    return (fieldCount + 1L) * Integer.BYTES + Long.BYTES + Byte.BYTES;
  }
}
