package io.lineal.client;

import io.lineal.net.HostPort;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import javax.net.ssl.SSLEngine;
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
  private SslContext context;

  TrustFile(Path file) throws IOException {
    this.file = file;
    this.modifiedTime = Files.getLastModifiedTime(file);
    this.context = createContext(file);
  }

  SSLEngine createEngine(HostPort address) {
    return getContext().newEngine(PooledByteBufAllocator.DEFAULT, address.host(), address.port());
  }

  private synchronized SslContext getContext() {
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

  /** Netty selects BoringSSL if the application has it on its class path. */
  private static SslContext createContext(Path file) throws SSLException {
    return SslContextBuilder.forClient().trustManager(file.toFile()).build();
  }
}
