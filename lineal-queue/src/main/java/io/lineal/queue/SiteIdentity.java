package io.lineal.queue;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Names the queue of one site.
 *
 * @param incarnation F8: the queue's random ID, or null while it is unknown
 */
public record SiteIdentity(String clusterName, String siteName, @Nullable UUID incarnation) {
  public SiteIdentity(String clusterName, String siteName) {
    this(clusterName, siteName, null);
  }

  static SiteIdentity of(SiteRecord record) {
    return new SiteIdentity(
        record.identity().clusterName(), record.identity().localSiteName(), record.incarnation());
  }

  SiteIdentity withIncarnation(@Nullable UUID value) {
    return new SiteIdentity(clusterName, siteName, value);
  }

  /** Returns true if both may name the same queue: an unknown incarnation matches any. */
  boolean matches(SiteIdentity other) {
    return clusterName.equals(other.clusterName)
        && siteName.equals(other.siteName)
        && (incarnation == null
            || other.incarnation == null
            || incarnation.equals(other.incarnation));
  }

  static void write(DataOutput output, SiteIdentity site) throws IOException {
    output.writeUTF(site.clusterName);
    output.writeUTF(site.siteName);
    output.writeBoolean(site.incarnation != null);
    if (site.incarnation != null) {
      output.writeLong(site.incarnation.getMostSignificantBits());
      output.writeLong(site.incarnation.getLeastSignificantBits());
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
        + (incarnation == null ? "" : " (incarnation " + incarnation + ")");
  }
}
