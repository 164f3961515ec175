package io.lineal.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The SHA-256 of each file of an increment, in the format that {@code sha256sum -c} reads. */
final class Checksums {
  static final String FILE_NAME = "SHA256SUMS";

  private final Set<String> lines = new LinkedHashSet<>();

  static Checksums read(Path increment) throws IOException {
    Checksums checksums = new Checksums();
    Path file = increment.resolve(FILE_NAME);
    try {
      checksums.lines.addAll(Files.readAllLines(file, ISO_8859_1));
    } catch (IOException e) {
      throw describeReadFailure(file, e);
    }
    return checksums;
  }

  static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  void addFile(Path file, MessageDigest digest) {
    lines.add(formatLine(file, digest));
  }

  byte[] encode() {
    return (String.join("\n", lines) + "\n").getBytes(ISO_8859_1);
  }

  /** Returns a text that changes with any checksum. */
  String computeDigest() {
    return HexFormat.of().formatHex(createDigest().digest(encode()));
  }

  /** Returns the {@link BlockChecksums} of {@code file}. */
  List<Long> verifyFile(Path file) throws IOException {
    BlockChecksums blockChecksums = new BlockChecksums();
    MessageDigest digest = createDigest();
    try (InputStream input = new DigestInputStream(Files.newInputStream(file), digest)) {
      input.transferTo(blockChecksums);
    } catch (IOException e) {
      throw describeReadFailure(file, e);
    }
    if (!lines.contains(formatLine(file, digest))) {
      throw new DamagedBackupException(
          "%s does not match its checksum in %s".formatted(file, FILE_NAME));
    }
    return blockChecksums.getValues();
  }

  static DamagedBackupException describeReadFailure(Path file, IOException failure) {
    return new DamagedBackupException(
        failure instanceof NoSuchFileException
            ? file + " is missing"
            : "%s cannot be read (%s)".formatted(file, failure));
  }

  private static String formatLine(Path file, MessageDigest digest) {
    return HexFormat.of().formatHex(digest.digest()) + "  " + file.getFileName();
  }
}
