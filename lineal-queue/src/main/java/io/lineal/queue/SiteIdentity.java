package io.lineal.queue;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Names the queue of one site.
 *
 * @param queueId F8: the queue's random ID, or null while it is unknown
 */
public record SiteIdentity(String clusterName, String siteName, @Nullable UUID queueId) {
  public SiteIdentity(String clusterName, String siteName) {
    this(clusterName, siteName, null);
  }

  static SiteIdentity of(SiteRecord record) {
    return new SiteIdentity(
        record.identity().clusterName(), record.identity().localSiteName(), record.queueId());
  }

  SiteIdentity withQueueId(@Nullable UUID value) {
    return new SiteIdentity(clusterName, siteName, value);
  }

  /** Returns true if both may name the same queue: an unknown queue ID matches any. */
  boolean matches(SiteIdentity other) {
    return clusterName.equals(other.clusterName)
        && siteName.equals(other.siteName)
        && (queueId == null || other.queueId == null || queueId.equals(other.queueId));
  }

  static void write(DataOutput output, SiteIdentity site) throws IOException {
    output.writeUTF(site.clusterName);
    output.writeUTF(site.siteName);
    output.writeBoolean(site.queueId != null);
    if (site.queueId != null) {
      output.writeLong(site.queueId.getMostSignificantBits());
      output.writeLong(site.queueId.getLeastSignificantBits());
    }
  }

  static SiteIdentity read(DataInput input) throws IOException {
    return new SiteIdentity(
        input.readUTF(),
        input.readUTF(),
        input.readBoolean() ? new UUID(input.readLong(), input.readLong()) : null);
  }

  @Override
  public String toString() {
    return "site "
        + siteName
        + " of cluster "
        + clusterName
        + (queueId == null ? "" : " (queue ID " + queueId + ")");
  }
}
