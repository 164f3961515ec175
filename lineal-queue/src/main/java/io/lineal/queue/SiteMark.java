package io.lineal.queue;

import static java.util.Objects.requireNonNull;

import io.lineal.protocol.FormatLevel;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * U3: closes a site to the previous release, by raising the version of its {@link SiteRecord}.
 * Nodes of that release cannot join the site then, even with an empty directory, and each queue
 * node marks its own directory.
 */
public final class SiteMark {
  private record StoredRecord(@Nullable SiteRecord site, boolean isMarked) {}

  private static final SharedValue.Format<StoredRecord> FORMAT =
      new SharedValue.Format<>(
          SiteRecord.getVersion(FormatLevel.CURRENT),
          (output, stored) -> SiteRecord.write(output, requireNonNull(stored.site())),
          input -> new StoredRecord(SiteRecord.read(input), true),
          Map.of(
              SiteRecord.getVersion(FormatLevel.PREVIOUS),
              input -> new StoredRecord(SiteRecord.read(input), false)));

  private SiteMark() {}

  /** Blocks. {@code queue} must have joined its site. */
  public static void markSite(QueueClient queue) throws IOException {
    StoredRecord stored =
        createValue(queue)
            .update(current -> new StoredRecord(current.site(), current.site() != null));
    if (!stored.isMarked()) {
      throw new IOException("the queue has no site record");
    }
  }

  /** Blocks. {@code queue} must have joined its site. */
  public static boolean isSiteMarked(QueueClient queue) throws IOException {
    return createValue(queue).refresh().isMarked();
  }

  private static SharedValue<StoredRecord> createValue(QueueClient queue) {
    return queue.createSharedValue(SiteRecord.PATH, FORMAT, new StoredRecord(null, false));
  }
}
