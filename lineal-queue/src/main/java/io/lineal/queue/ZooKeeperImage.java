package io.lineal.queue;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** A copy of a ZooKeeper peer's files, including proposals that it logged but has not applied. */
record ZooKeeperImage(List<ImageFile> files) {
  static final Pattern FILE_NAME =
      Pattern.compile("currentEpoch|acceptedEpoch|(log|snapshot)\\.[0-9a-f]+");

  private static final int MAX_FILE_BYTES = 32 << 20;

  record ImageFile(String name, byte[] contents) {
    /** Returns the zxid in the name of a log or a snapshot. */
    long getZxid() {
      return Long.parseLong(name.substring(name.indexOf('.') + 1), 16);
    }

    boolean isSameAs(ImageFile other) {
      return name.equals(other.name) && Arrays.equals(contents, other.contents);
    }
  }

  /** Returns the logs or the snapshots, by ascending zxid. */
  List<ImageFile> listFiles(String prefix) {
    return files.stream()
        .filter(file -> file.name().startsWith(prefix))
        .sorted(Comparator.comparingLong(ImageFile::getZxid))
        .toList();
  }

  Optional<byte[]> findContents(String name) {
    return files.stream()
        .filter(file -> file.name().equals(name))
        .map(ImageFile::contents)
        .findAny();
  }

  boolean hasSameFiles(ZooKeeperImage other) {
    return files.size() == other.files.size()
        && files.stream().allMatch(file -> other.files.stream().anyMatch(file::isSameAs));
  }

  void write(DataOutput output) throws IOException {
    MetadataEncoding.writeList(
        output,
        files,
        (out, file) -> {
          out.writeUTF(file.name());
          out.writeInt(file.contents().length);
          out.write(file.contents());
        });
  }

  static ZooKeeperImage read(DataInput input) throws IOException {
    return new ZooKeeperImage(MetadataEncoding.readList(input, ZooKeeperImage::readFile));
  }

  private static ImageFile readFile(DataInput input) throws IOException {
    String name = input.readUTF();
    if (!FILE_NAME.matcher(name).matches()) {
      throw new IOException("a ZooKeeper image holds a file with an unexpected name");
    }
    return new ImageFile(name, MetadataEncoding.readBytes(input, MAX_FILE_BYTES));
  }
}
