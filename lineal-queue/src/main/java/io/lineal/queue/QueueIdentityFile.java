package io.lineal.queue;

import com.google.common.io.ByteStreams;
import io.lineal.files.DurableFiles;
import io.lineal.protocol.FormatLevel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Q4: records whose data a queue node's directory holds. It is written once the site's queue ID is
 * known, and before any of that queue's entries is copied here.
 */
final class QueueIdentityFile {
  private static final Logger LOG = LoggerFactory.getLogger(QueueIdentityFile.class);

  private final Path directory;
  private final Path file;
  private volatile QueueNodeIdentity identity;
  private boolean unreadable;
  private volatile boolean marked;

  /** Refuses a {@code directory} of another cluster, site or node than {@code configured}. */
  QueueIdentityFile(Path directory, QueueNodeIdentity configured) throws IOException {
    this.directory = directory;
    file = directory.resolve("identity");
    identity = configured;
    if (Files.exists(file)) {
      loadIdentity();
    }
  }

  private void loadIdentity() throws IOException {
    byte[] contents = RecoverableFiles.tryRead(file);
    if (contents == null) {
      unreadable = true;
      return;
    }
    byte[] body = MetadataEncoding.removeChecksum(contents);
    if (body != null) {
      marked = body.length > 0 && body[0] == getVersion(FormatLevel.CURRENT);
      if (marked) {
        body[0] = QueueNodeIdentity.VERSION;
      }
      QueueNodeIdentity stored = QueueNodeIdentity.read(ByteStreams.newDataInput(body));
      identity.checkMatch(stored, "data directory " + directory);
      identity = stored;
    } else {
      LOG.warn("{} is damaged; it will be written again from the ZooKeeper files", file);
    }
  }

  /** The file has the same contents at both levels. Connections keep the identity's own version. */
  static int getVersion(FormatLevel level) {
    return level.select(QueueNodeIdentity.VERSION, 2);
  }

  /** U3: returns true if the previous release refuses the directory. Thread-safe. */
  boolean isMarked() {
    return marked;
  }

  /** U3: the previous release reads this file first, and stops at its version before any change. */
  void mark() throws IOException {
    if (!marked && !unreadable) {
      writeIdentity(identity, /* isMarked= */ true);
      marked = true;
    }
  }

  /** Thread-safe. */
  QueueNodeIdentity getIdentity() {
    return identity;
  }

  /** Records that the directory holds data of {@code site}, or refuses another site's. */
  void saveSite(SiteIdentity site) throws IOException {
    QueueNodeIdentity found = new QueueNodeIdentity(site, identity.queueNodeId());
    if (!identity.site().matches(site)) {
      throw new QueueNodeIdentity.MismatchException(
          "data directory " + directory + " belongs to " + site + "; expected " + identity.site());
    }
    if (identity.site().queueId() == null) {
      if (!unreadable) {
        writeIdentity(found, marked);
      }
      identity = found;
    }
  }

  /** Returns true from a read error until {@link #replaceIfUnreadable}. Nothing is written then. */
  boolean isUnreadable() {
    return unreadable;
  }

  void replaceIfUnreadable() throws IOException {
    if (unreadable) {
      writeIdentity(identity, marked);
      unreadable = false;
    }
  }

  private void writeIdentity(QueueNodeIdentity value, boolean isMarked) throws IOException {
    byte[] body = value.encode();
    body[0] = (byte) getVersion(isMarked ? FormatLevel.CURRENT : FormatLevel.PREVIOUS);
    DurableFiles.write(file, MetadataEncoding.appendChecksum(body));
  }
}
