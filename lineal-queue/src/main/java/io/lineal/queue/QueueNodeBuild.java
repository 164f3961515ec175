package io.lineal.queue;

import io.lineal.security.NodeTls;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a queue node reports for an upgrade.
 *
 * @param version null for an earlier release, which reports none
 * @param isMarked U3: true if the previous release refuses its directory
 */
public record QueueNodeBuild(@Nullable String version, boolean isMarked) {
  /** Blocks. Returns nothing if {@code node} does not answer. */
  public static Optional<QueueNodeBuild> fetchBuild(
      QueueNodeAddress node, SiteIdentity site, @Nullable NodeTls tls) {
    RepairClient client = new RepairClient(node, site, tls);
    try {
      try {
        return Optional.of(client.fetchBuild());
      } catch (SocketTimeoutException e) {
        throw e;
      } catch (IOException _) {
        // An earlier release closes the connection at this request, but answers the next one.
        var _ = client.fetchSite();
        return Optional.of(new QueueNodeBuild(null, false));
      }
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  void write(DataOutput output) throws IOException {
    output.writeUTF(String.valueOf(version));
    output.writeBoolean(isMarked);
  }

  static QueueNodeBuild read(DataInput input) throws IOException {
    return new QueueNodeBuild(input.readUTF(), input.readBoolean());
  }
}
