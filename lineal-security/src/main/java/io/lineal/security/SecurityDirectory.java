package io.lineal.security;

import io.lineal.config.ClusterConfig;
import io.lineal.encryption.MasterKeyFile;
import io.lineal.files.DurableFiles;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;

/**
 * The files of a cluster's {@code security_directory}. docs/security.md says which host needs
 * which.
 */
public record SecurityDirectory(Path root) {
  /** Returns the directory of {@code config}, or empty if the cluster has no security. */
  public static Optional<SecurityDirectory> find(ClusterConfig config) {
    return config.securityDirectory().map(SecurityDirectory::new);
  }

  /** Returns the file with the certificates of the trusted CAs. */
  public Path getTrustFile() {
    return root.resolve("ca.pem");
  }

  /** Returns the file that lists the revoked certificates. It is absent until there is one. */
  public Path getRevocationFile() {
    return root.resolve("revoked.toml");
  }

  /** Returns the file with the key and the certificate of a node. */
  public Path getNodeFile(String nodeName) {
    return root.resolve("nodes").resolve(nodeName + ".pem");
  }

  public Path getIdentityFile() {
    return root.resolve("identities.toml");
  }

  public MasterKeyFile getMasterKeyFile() {
    return new MasterKeyFile(root.resolve("master.keys"));
  }

  /** Returns the keys that the nodes no longer need, but backups may. */
  public MasterKeyFile getRetiredKeyFile() {
    return new MasterKeyFile(root.resolve("private").resolve("retired.keys"));
  }

  /** Returns true if the storage nodes of {@code config} get master keys on this host. */
  public static boolean hasMasterKeys(ClusterConfig config) {
    return find(config).filter(directory -> directory.getMasterKeyFile().exists()).isPresent();
  }

  public List<Identity> readIdentities() {
    return IdentityFile.readIdentities(getIdentityFile());
  }

  /** Returns the file with the token of a local cluster's first identity. */
  public Path getAdminTokenFile() {
    return root.resolve("private").resolve("admin.token");
  }

  /** Returns the file with the key and the certificate of the CA that issues new certificates. */
  Path getIssuerFile() {
    return root.resolve("private").resolve("issuer.pem");
  }

  /** Returns true on the administration host. */
  public boolean hasIssuer() {
    return Files.exists(getIssuerFile());
  }

  /** Replaces {@code file} atomically. A new one is readable only by its owner. */
  static void writeSecret(Path file, String content) throws IOException {
    writeFile(file, content, "rw-------");
  }

  static void writePublic(Path file, String content) throws IOException {
    writeFile(file, content, "rw-r--r--");
  }

  private static void writeFile(Path file, String content, String permissions) throws IOException {
    Path directory = file.toAbsolutePath().resolveSibling("");
    DurableFiles.createDirectories(directory);
    Path temporaryFile =
        Files.createTempFile(
            directory,
            ".",
            ".tmp",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
    try {
      Files.writeString(temporaryFile, content);
      if (Files.exists(file)) {
        copyAccessRights(file, temporaryFile);
      }
      DurableFiles.move(temporaryFile, file);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /** A node that can no longer read a file keeps its old content, such as a removed identity. */
  private static void copyAccessRights(Path source, Path target) throws IOException {
    try {
      for (String attribute : List.of("unix:uid", "unix:gid", "unix:mode")) {
        Files.setAttribute(target, attribute, Files.getAttribute(source, attribute));
      }
    } catch (FileSystemException e) {
      throw new IOException(
          "cannot keep the owner and group of %s: %s; run the command as %s"
              .formatted(source, e.getReason(), Files.getOwner(source).getName()),
          e);
    }
  }
}
