package io.lineal.queue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lineal.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Tells the files that a node wrote from copies of them. The node replaces a marker file in each
 * subdirectory at every start and stop, and the stamp lists attributes that no copy can keep.
 *
 * <p>While the node serves, those are the inode number and the change time, which also reveal a
 * copy that is written back in place. At other times the birth time suffices, because the markers
 * are replaced before the node serves again. Unlike the change time, it survives a rename and
 * {@code chown}.
 *
 * <p>A block-level copy keeps all of those, so the stamp also names the disks that it is on.
 */
final class DiskStamp {
  private static final String HEADER = "version 1";
  private static final String MARKER_NAME = "marker";
  private static final String DEVICE_PREFIX = "device ";

  private final Path file;
  private final List<Path> markers;
  private final List<String> deviceLines;
  private boolean unreadable;

  DiskStamp(Path file, List<Path> markedDirectories, Set<String> deviceIds) {
    deviceLines = deviceIds.stream().map(id -> DEVICE_PREFIX + id).sorted().toList();
    this.file = file;
    markers = markedDirectories.stream().map(directory -> directory.resolve(MARKER_NAME)).toList();
  }

  DiskState readState() throws IOException {
    if (Files.notExists(file) || markers.stream().anyMatch(Files::notExists)) {
      return DiskState.INCOMPLETE;
    }
    byte[] contents = RecoverableFiles.tryRead(file);
    unreadable = contents == null;
    List<String> lines =
        contents == null ? List.of() : new String(contents, ISO_8859_1).lines().toList();
    for (Path marker : markers) {
      if (!lines.contains(describeChange(marker)) && !lines.contains(describeBirth(marker))) {
        return DiskState.COPIED;
      }
    }
    return isOnOtherDevice(lines) ? DiskState.COPIED : DiskState.ORIGINAL;
  }

  /** Returns true if {@link #readState} has returned {@code COPIED} because of a read error. */
  boolean isUnreadable() {
    return unreadable;
  }

  /** One common disk suffices, because an array or a volume can gain and lose members. */
  private boolean isOnOtherDevice(List<String> lines) {
    return !deviceLines.isEmpty()
        && lines.stream().anyMatch(line -> line.startsWith(DEVICE_PREFIX))
        && Collections.disjoint(lines, deviceLines);
  }

  /** Makes {@link #readState} return {@code INCOMPLETE}. */
  void delete() throws IOException {
    Files.deleteIfExists(file);
    DurableFiles.sync(file.resolveSibling("."));
  }

  /** Makes {@link #readState} return {@code COPIED}, unless it would return {@code INCOMPLETE}. */
  void invalidate() throws IOException {
    if (!Files.notExists(file)) {
      writeLines(List.of());
    }
  }

  /** Replaces the markers. The stamp matches after a crash at any step, if it did before. */
  void renew(boolean isServing) throws IOException {
    List<String> oldAndNewLines = new ArrayList<>(deviceLines);
    for (Path marker : markers) {
      if (!Files.notExists(marker)) {
        oldAndNewLines.add(describeChange(marker));
      }
      oldAndNewLines.add(describeBirth(createSuccessor(marker)));
    }
    writeLines(oldAndNewLines);
    List<String> newLines = new ArrayList<>(deviceLines);
    for (Path marker : markers) {
      DurableFiles.move(getSuccessor(marker), marker);
      newLines.add(isServing ? describeChange(marker) : describeBirth(marker));
    }
    writeLines(newLines);
  }

  private static Path getSuccessor(Path marker) {
    return marker.resolveSibling(MARKER_NAME + ".tmp");
  }

  private static Path createSuccessor(Path marker) throws IOException {
    Path successor = getSuccessor(marker);
    Files.deleteIfExists(successor);
    Files.createFile(successor);
    // describeBirth needs a modification time that differs from the birth time.
    return Files.setLastModifiedTime(successor, FileTime.from(Instant.now().minusSeconds(10)));
  }

  private void writeLines(List<String> lines) throws IOException {
    StringBuilder contents = new StringBuilder(HEADER).append('\n');
    lines.forEach(line -> contents.append(line).append('\n'));
    DurableFiles.write(file, contents.toString().getBytes(ISO_8859_1));
  }

  private static String describeChange(Path marker) throws IOException {
    return Files.getAttribute(marker, "unix:ino") + " " + Files.getAttribute(marker, "unix:ctime");
  }

  /**
   * Where a file system has no birth time, Java reports the modification time, which copies keep.
   */
  private static String describeBirth(Path marker) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(marker, BasicFileAttributes.class);
    return attributes.creationTime().equals(attributes.lastModifiedTime())
        ? describeChange(marker)
        : Files.getAttribute(marker, "unix:ino")
            + " "
            + attributes.creationTime()
            + " "
            + attributes.lastModifiedTime();
  }
}
