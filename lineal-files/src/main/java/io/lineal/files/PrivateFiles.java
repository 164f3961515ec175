package io.lineal.files;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;

/** Keeps other local users from files that hold records, which include password hashes. */
public final class PrivateFiles {
  private static final int OWNER_BITS = 0700;
  private static final int GROUP_AND_OTHER_BITS = 0077;
  private static final int STICKY_BIT = 01000;

  private PrivateFiles() {}

  /**
   * Creates {@code directory} for its owner only. If it exists, takes the rights of the group and
   * of others from it and from its contents, as far as this user owns them. A mount point can
   * belong to root, so the process also needs the umask that bin/lineal sets.
   */
  public static void prepareDirectory(Path directory) throws IOException {
    DurableFiles.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    Files.walkFileTree(
        directory.toRealPath(),
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes)
              throws IOException {
            restrictToOwner(path);
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path path, BasicFileAttributes attributes)
              throws IOException {
            // A queue node takes a changed ctime of its empty marker files for a copied disk.
            if (attributes.size() > 0 && Files.exists(path)) {
              restrictToOwner(path);
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path path, IOException failure)
              throws IOException {
            if (failure instanceof AccessDeniedException) {
              return FileVisitResult.CONTINUE; // Such as lost+found.
            }
            throw failure;
          }
        });
  }

  /** Follows a symbolic link. A sticky directory, such as /tmp, stays open to its other users. */
  public static void restrictToOwner(Path path) throws IOException {
    int mode = (int) Files.getAttribute(path, "unix:mode");
    if ((mode & GROUP_AND_OTHER_BITS) != 0
        && (mode & STICKY_BIT) == 0
        && Integer.toUnsignedLong((int) Files.getAttribute(path, "unix:uid"))
            == new UnixSystem().getUid()) {
      Files.setAttribute(path, "unix:mode", mode & OWNER_BITS);
    }
  }
}
