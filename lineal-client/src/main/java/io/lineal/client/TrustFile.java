package io.lineal.client;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The TLS context for a PEM file of CAs. It follows changes, so that a client survives a CA
 * rotation.
 */
final class TrustFile {
  private static final Logger LOG = LoggerFactory.getLogger(TrustFile.class);

  private final Path file;
  private FileTime modifiedTime;
  private SSLContext context;

  TrustFile(Path file) throws IOException {
    this.file = file;
    this.modifiedTime = Files.getLastModifiedTime(file);
    this.context = createContext(file);
  }

  synchronized SSLContext getContext() {
    try {
      FileTime currentTime = Files.getLastModifiedTime(file);
      if (!currentTime.equals(modifiedTime)) {
        modifiedTime = currentTime;
        context = createContext(file);
      }
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("Keeping the previous content of {}: {}", file, e.toString());
    }
    return context;
  }

  private static SSLContext createContext(Path file) throws SSLException {
    SslContextBuilder builder =
        SslContextBuilder.forClient().sslProvider(SslProvider.JDK).trustManager(file.toFile());
    return ((JdkSslContext) builder.build()).context();
  }
}
