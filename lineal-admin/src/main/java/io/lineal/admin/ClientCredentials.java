package io.lineal.admin;

import io.lineal.client.ClientBuilder;
import io.lineal.client.LinealClient;
import io.lineal.config.ClusterConfig;
import io.lineal.config.SiteConfig;
import io.lineal.security.SecurityDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Gives the clients of the command-line tools their trusted CAs and their token. */
public final class ClientCredentials {
  public static final String TOKEN_VARIABLE = "LINEAL_TOKEN";

  private ClientCredentials() {}

  /** Returns a builder with the default credentials for the cluster of {@code config}. */
  public static ClientBuilder createBuilder(ClusterConfig config) {
    return createBuilder(SecurityDirectory.find(config), null, null);
  }

  /**
   * Returns a builder with the default credentials, and the storage nodes of {@code site} as seeds.
   */
  public static ClientBuilder createBuilder(ClusterConfig config, SiteConfig site) {
    return createBuilder(config)
        .seeds(
            site.storageNodes().stream().map(node -> node.getNativeAddress().toString()).toList());
  }

  /**
   * Returns a builder with credentials.
   *
   * @param caFile null for that of {@code directory}, or for plaintext if there is none
   * @param tokenFile null for {@link #TOKEN_VARIABLE}, or else the admin token of {@code directory}
   */
  public static ClientBuilder createBuilder(
      Optional<SecurityDirectory> directory, @Nullable Path caFile, @Nullable Path tokenFile) {
    ClientBuilder builder = LinealClient.builder();
    Optional<Path> trustFile =
        Optional.ofNullable(caFile).or(() -> directory.map(SecurityDirectory::getTrustFile));
    trustFile.ifPresent(builder::tls);
    if (tokenFile != null) {
      builder.token(readToken(tokenFile));
    } else if (trustFile.isPresent()) {
      builder.token(getDefaultToken(directory));
    }
    return builder;
  }

  /** Returns {@link #TOKEN_VARIABLE}, or else the admin token of {@code directory}. */
  public static String getDefaultToken(Optional<SecurityDirectory> directory) {
    return Optional.ofNullable(System.getenv(TOKEN_VARIABLE))
        .or(
            () ->
                directory
                    .map(SecurityDirectory::getAdminTokenFile)
                    .filter(Files::exists)
                    .map(ClientCredentials::readToken))
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "the cluster requires a token, but " + TOKEN_VARIABLE + " is not set"));
  }

  private static String readToken(Path file) {
    try {
      return Files.readString(file).replace("\uFEFF", "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
