package io.lineal.backup;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.lineal.encryption.DecryptingInputStream;
import io.lineal.encryption.EncryptingOutputStream;
import io.lineal.encryption.Keyring;
import io.lineal.encryption.MasterKey;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.Key;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/**
 * A file of feed entries. Each is a u8 kind, an i64 time, a u16 key length, an i32 record length,
 * the key and the record. The integers are big-endian. A file whose name ends in {@code .zst} has
 * those bytes as a sequence of Zstandard frames. A further {@code .enc} means that an {@link
 * EncryptingOutputStream} wrote it.
 */
final class EventFile {
  static final String ENCRYPTED_SUFFIX = ".enc";

  private static final int HEADER_BYTES = 1 + Long.BYTES + Short.BYTES + Integer.BYTES;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final ChangePage.Kind[] KINDS = ChangePage.Kind.values();
  private static final String COMPRESSED_SUFFIX = ".zst";

  /** See journal/backup-cost.md for the other levels and algorithms. */
  private static final int COMPRESSION_LEVEL = 1;

  private EventFile() {}

  interface Visitor {
    void visitEntry(ChangePage.Entry entry) throws IOException;
  }

  static String formatName(int partition, boolean isCompressed, boolean isEncrypted) {
    return String.format(
        Locale.ROOT,
        "partition-%04d.events%s%s",
        partition,
        isCompressed ? COMPRESSED_SUFFIX : "",
        isEncrypted ? ENCRYPTED_SUFFIX : "");
  }

  /** Returns the bytes that append {@code entries} to a file. */
  static byte[] encodeEntries(List<ChangePage.Entry> entries, boolean isCompressed)
      throws IOException {
    ByteArrayOutputStream bytes =
        new ByteArrayOutputStream(entries.stream().mapToInt(EventFile::computeLength).sum());
    try (Writer writer = new Writer(bytes)) {
      for (ChangePage.Entry entry : entries) {
        writer.writeEntry(entry);
      }
    }
    return isCompressed
        ? Zstd.compress(bytes.toByteArray(), COMPRESSION_LEVEL)
        : bytes.toByteArray();
  }

  static int computeLength(ChangePage.Entry entry) {
    return HEADER_BYTES + entry.key().getBytes().length + entry.record().length;
  }

  /** Reads a file whose checksum has been verified. */
  static void readEntries(Path file, Keyring keyring, Visitor visitor) throws IOException {
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(openFile(file, keyring), BUFFER_BYTES))) {
      for (int kind = input.read(); kind >= 0; kind = input.read()) {
        long timeMillis = input.readLong();
        byte[] key = new byte[input.readUnsignedShort()];
        byte[] record = new byte[input.readInt()];
        input.readFully(key);
        input.readFully(record);
        visitor.visitEntry(new ChangePage.Entry(KINDS[kind], Key.wrap(key), timeMillis, record));
      }
    }
  }

  /** Returns a stream that encrypts into {@code target}, which writes {@code file}. */
  static OutputStream encryptStream(OutputStream target, Path file, MasterKey masterKey) {
    return new EncryptingOutputStream(target, masterKey, computeStreamId(file));
  }

  private static InputStream openFile(Path file, Keyring keyring) throws IOException {
    InputStream input = Files.newInputStream(file);
    String name = file.toString();
    if (name.endsWith(ENCRYPTED_SUFFIX)) {
      input = new DecryptingInputStream(input, keyring, name, computeStreamId(file));
      name = name.substring(0, name.length() - ENCRYPTED_SUFFIX.length());
    }
    return name.endsWith(COMPRESSED_SUFFIX) ? new ZstdInputStreamNoFinalizer(input) : input;
  }

  private static int computeStreamId(Path file) {
    return file.getFileName().toString().hashCode();
  }

  static final class Writer implements Closeable {
    private final DataOutputStream output;

    Writer(OutputStream target) {
      output = new DataOutputStream(new BufferedOutputStream(target, BUFFER_BYTES));
    }

    @SuppressWarnings("EnumOrdinal") // The order of Kind is part of the format.
    void writeEntry(ChangePage.Entry entry) throws IOException {
      output.writeByte(entry.kind().ordinal());
      output.writeLong(entry.timeMillis());
      output.writeShort(entry.key().getBytes().length);
      output.writeInt(entry.record().length);
      output.write(entry.key().getBytes());
      output.write(entry.record());
    }

    @Override
    public void close() throws IOException {
      output.close();
    }
  }
}
