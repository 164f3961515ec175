package io.lineal.security.audit;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lineal.files.DurableFiles;
import io.lineal.files.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The numbered files of one stream, of which the newest {@link #FILE_COUNT} are kept. A file is
 * never renamed, so a log shipper can follow it. Confined to one thread.
 */
final class RotatingFile implements Closeable {
  static final int FILE_COUNT = 8;

  private final Path directory;
  private final String prefix;
  private final long maxFileBytes;
  private final Consumer<Path> onDeletion;
  private @Nullable FileChannel channel;
  private boolean isSynced = true;

  /** {@code maxBytes / FILE_COUNT} must exceed the longest line. */
  RotatingFile(Path directory, String prefix, long maxBytes, Consumer<Path> onDeletion) {
    this.directory = directory;
    this.prefix = prefix;
    this.maxFileBytes = maxBytes / FILE_COUNT;
    this.onDeletion = onDeletion;
  }

  /**
   * Appends the remaining {@code lines}. After a failure, their position is at the first line that
   * may be missing, and the call can be repeated.
   */
  void appendLines(ByteBuffer lines) throws IOException {
    try {
      while (lines.hasRemaining()) {
        if (channel == null) {
          channel = openNewestFile(/* createsFile= */ false);
        }
        int length = measureLines(lines, maxFileBytes - channel.position());
        if (length == 0) {
          close();
          channel = openNewestFile(/* createsFile= */ true);
          continue;
        }
        writeFully(channel, lines.slice(lines.position(), length));
        lines.position(lines.position() + length);
      }
    } catch (IOException failure) {
      closeAfterFailure(failure);
      throw failure;
    }
  }

  /** Makes the appended lines durable. */
  void syncFile() throws IOException {
    if (channel != null && !isSynced) {
      isSynced = true;
      channel.force(/* metaData= */ false);
    }
  }

  @Override
  public void close() throws IOException {
    try (FileChannel _ = channel) {
      syncFile();
    } finally {
      channel = null;
    }
  }

  private void writeFully(FileChannel file, ByteBuffer bytes) throws IOException {
    long startOffset = file.position();
    isSynced = false;
    try {
      while (bytes.hasRemaining()) {
        file.write(bytes);
      }
    } catch (IOException failure) {
      file.truncate(startOffset);
      throw failure;
    }
  }

  private void closeAfterFailure(IOException failure) {
    try {
      close();
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
  }

  /** Returns the length of the whole lines that fit into {@code maxBytes}. */
  private static int measureLines(ByteBuffer lines, long maxBytes) {
    int length = Math.clamp(maxBytes, 0, lines.remaining());
    while (length > 0 && lines.get(lines.position() + length - 1) != '\n') {
      length--;
    }
    return length;
  }

  /** A restart continues the newest file, or a series of restarts would delete the others. */
  private FileChannel openNewestFile(boolean createsFile) throws IOException {
    PrivateFiles.prepareDirectory(directory);
    NavigableMap<Long, Path> files = listFiles();
    if (createsFile || files.isEmpty()) {
      long number = files.isEmpty() ? 1 : files.lastKey() + 1;
      String name = String.format(Locale.ROOT, "%s-%08d.jsonl", prefix, number);
      files.put(number, Files.createFile(directory.resolve(name)));
      PrivateFiles.restrictToOwner(directory.resolve(name));
      DurableFiles.sync(directory);
    }
    while (files.size() > FILE_COUNT) {
      Path oldest = files.pollFirstEntry().getValue();
      Files.deleteIfExists(oldest);
      onDeletion.accept(oldest);
    }
    FileChannel file = FileChannel.open(files.lastEntry().getValue(), CREATE, READ, WRITE);
    try {
      return file.position(removePartialLine(file));
    } catch (IOException failure) {
      file.close();
      throw failure;
    }
  }

  /** Removes what a crash has left after the last line feed, and returns the new size. */
  private static long removePartialLine(FileChannel file) throws IOException {
    long size = file.size();
    ByteBuffer block = ByteBuffer.allocate(8192);
    int lineBytes = 0;
    while (size > 0 && lineBytes == 0) {
      int length = (int) Math.min(size, block.capacity());
      size -= length;
      if (file.read(block.clear().limit(length), size) != length) {
        throw new IOException("the file was truncated while it was read");
      }
      lineBytes = measureLines(block.flip(), length);
    }
    return file.truncate(size + lineBytes).size();
  }

  private NavigableMap<Long, Path> listFiles() throws IOException {
    Pattern namePattern = Pattern.compile(prefix + "-([0-9]{1,18})\\.jsonl");
    NavigableMap<Long, Path> files = new TreeMap<>();
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
      for (Path path : paths) {
        Matcher name = namePattern.matcher(directory.relativize(path).toString());
        if (name.matches()) {
          files.put(Long.parseLong(name.group(1)), path);
        }
      }
    }
    return files;
  }
}
