package io.lineal.queue;

import java.io.DataInput;
import java.io.IOException;

/** Q4: who a queue node is, whatever address it was reached at. */
record QueueNodeIdentity(SiteIdentity site, String queueNodeId) {
  static final int VERSION = 1;

  /** A peer or a disk is not that of the expected node. */
  static final class MismatchException extends IOException {
    private static final long serialVersionUID = 1;

    MismatchException(String message) {
      super(message);
    }
  }

  /** Checks that {@code actual}, which was found at {@code source}, is this node. */
  void checkMatch(QueueNodeIdentity actual, String source) throws MismatchException {
    if (!site.matches(actual.site) || !queueNodeId.equals(actual.queueNodeId)) {
      throw new MismatchException(source + " belongs to " + actual + "; expected " + this);
    }
  }

  byte[] encode() throws IOException {
    return MetadataEncoding.encode(
        VERSION,
        this,
        (output, identity) -> {
          SiteIdentity.write(output, identity.site);
          output.writeUTF(identity.queueNodeId);
        });
  }

  /** Reads the result of {@link #encode}, and no further byte. */
  static QueueNodeIdentity read(DataInput input) throws IOException {
    MetadataEncoding.checkVersion(input.readByte(), VERSION);
    return new QueueNodeIdentity(SiteIdentity.read(input), input.readUTF());
  }

  @Override
  public String toString() {
    return "queue node " + queueNodeId + " of " + site;
  }
}
