package io.lineal.store.log;

import static java.util.Objects.requireNonNull;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.SlotRange;
import io.lineal.encryption.DataKey;
import io.lineal.encryption.Decryptor;
import io.lineal.encryption.Encryptor;
import io.lineal.encryption.Keyring;
import io.lineal.encryption.MasterKey;
import io.lineal.protocol.Bytes;
import io.lineal.store.disk.StoreFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of a store. A file that it does not list has no meaning.
 *
 * <pre>
 * offset  0  u32  CRC-32C of the rest
 *         4  i32  length
 *         8  i32  format version of the whole store
 *        12  i64  revision
 *        20  i32  first slot;  i32 end slot;  i32 segment count
 *            per segment, oldest first: i32 file number, i64 ordinal, i32 salt, i64 creation time
 *                 in wall clock milliseconds, i32 data length, i32 summary length, u32 its checksum
 *            u8   field name count; per name, in the order of their numbers: i32 length, the name
 *            u8   1 if there is checkpoint metadata, which follows
 * </pre>
 *
 * <p>A store that has encrypted data has version 3. From offset 12 on, that is an {@linkplain
 * Encryptor#encryptEnvelope envelope} of the same fields, under a data key of its own. Each segment
 * is preceded by a u8 1 and its wrapped data key, or by a u8 0.
 */
record Manifest(
    long revision,
    SlotRange slots,
    List<Segment> segments,
    List<byte[]> fieldNames,
    byte @Nullable [] metadata) {
  static final int FORMAT_VERSION = 2;
  static final int ENCRYPTED_FORMAT_VERSION = 3;

  private static final int LENGTH = 4;
  private static final int VERSION = 8;
  private static final int BODY = 12;

  /** Returns the length that the manifest in {@code firstBlock} states. It may be damaged. */
  static int getLength(byte[] firstBlock) {
    return Bytes.getInt(firstBlock, LENGTH);
  }

  /** Returns the ID of an intact manifest's master key. */
  static long getMasterKeyId(byte[] bytes) {
    return Bytes.getInt(bytes, VERSION) == FORMAT_VERSION
        ? MasterKey.NO_KEY_ID
        : DataKey.readMasterKeyId(bytes, BODY);
  }

  /** Returns null if {@code bytes} is damaged. */
  static @Nullable Manifest decode(byte[] bytes, String fileName, Keyring keyring)
      throws IOException {
    if (bytes.length <= VERSION || Bytes.getInt(bytes, 0) != computeChecksum(bytes, bytes.length)) {
      return null;
    }
    int version = Bytes.getInt(bytes, VERSION);
    if (version == FORMAT_VERSION) {
      return decodeBody(Arrays.copyOfRange(bytes, BODY, bytes.length), fileName, null);
    }
    if (version != ENCRYPTED_FORMAT_VERSION) {
      throw new IOException(
          "%s has format version %s; expected %s or %s"
              .formatted(fileName, version, FORMAT_VERSION, ENCRYPTED_FORMAT_VERSION));
    }
    byte[] body = new Decryptor().tryDecryptEnvelope(keyring, fileName, 0, 0, bytes, BODY);
    return body == null ? null : decodeBody(body, fileName, keyring);
  }

  /** {@code keyring} is null for a manifest that is not encrypted. */
  private static Manifest decodeBody(byte[] bytes, String fileName, @Nullable Keyring keyring)
      throws IOException {
    ByteBuffer input = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    long revision = input.getLong();
    SlotRange slots = new SlotRange(input.getInt(), input.getInt());
    List<Segment> segments = new ArrayList<>();
    for (int remaining = input.getInt(); remaining > 0; remaining--) {
      DataKey key = keyring != null && input.get() != 0 ? readKey(input, fileName, keyring) : null;
      Segment segment =
          new Segment(input.getInt(), input.getLong(), input.getInt(), input.getLong(), key);
      segment.dataLength = input.getInt();
      segment.summaryLength = input.getInt();
      segment.summaryChecksum = input.getInt();
      segments.add(segment);
    }
    List<byte[]> fieldNames = new ArrayList<>();
    for (int remaining = input.get(); remaining > 0; remaining--) {
      fieldNames.add(new byte[input.getInt()]);
      input.get(fieldNames.getLast());
    }
    byte[] metadata =
        input.get() == 0 ? null : Arrays.copyOfRange(bytes, input.position(), bytes.length);
    return new Manifest(revision, slots, segments, fieldNames, metadata);
  }

  private static DataKey readKey(ByteBuffer input, String fileName, Keyring keyring)
      throws IOException {
    byte[] wrapped = new byte[DataKey.WRAPPED_BYTES];
    input.get(wrapped);
    // The manifest's own authentication covers these bytes.
    return requireNonNull(keyring.tryUnwrapKey(wrapped, 0, "a segment of " + fileName));
  }

  /**
   * Returns the encoding, padded to whole blocks. {@code masterKey} may be null only if no segment
   * is encrypted.
   */
  byte[] encode(@Nullable MasterKey masterKey) {
    byte[] body = encodeBody(masterKey != null);
    if (masterKey != null) {
      body = new Encryptor(masterKey).encryptEnvelope(0, 0, body, body.length, 0);
    }
    int length = BODY + body.length;
    byte[] bytes = new byte[StoreFile.alignToBlock(length)];
    System.arraycopy(body, 0, bytes, BODY, body.length);
    Bytes.putInt(bytes, VERSION, masterKey == null ? FORMAT_VERSION : ENCRYPTED_FORMAT_VERSION);
    Bytes.putInt(bytes, LENGTH, length);
    Bytes.putInt(bytes, 0, computeChecksum(bytes, length));
    return bytes;
  }

  private byte[] encodeBody(boolean hasKeys) {
    ByteSink output = new ByteSink(StoreFile.BLOCK_BYTES);
    output.putLong(revision);
    output.putInt(slots.firstSlot()).putInt(slots.endSlot()).putInt(segments.size());
    for (Segment segment : segments) {
      if (hasKeys) {
        DataKey key = segment.key;
        output.putBoolean(key != null).put(key == null ? Bytes.EMPTY : key.copyWrapped());
      }
      output.putInt(segment.fileNumber).putLong(segment.ordinal).putInt(segment.salt);
      output.putLong(segment.createdMillis).putInt(segment.dataLength);
      output.putInt(segment.summaryLength).putInt(segment.summaryChecksum);
    }
    output.putByte(fieldNames.size());
    fieldNames.forEach(output::putSized);
    output.putBoolean(metadata != null).put(metadata == null ? Bytes.EMPTY : metadata);
    return output.finish();
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, LENGTH, length - LENGTH);
    return (int) checksum.getValue();
  }
}
