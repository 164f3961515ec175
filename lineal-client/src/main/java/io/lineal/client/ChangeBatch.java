package io.lineal.client;

import io.lineal.protocol.ChangePage;
import io.lineal.protocol.alias.Aliases;
import java.util.List;

/** The next events of one partition. There are none while the partition is idle. */
public record ChangeBatch(int partition, ChangePage page) {
  /**
   * Returns the events, each key's in version order. Only {@link #page} has the entries of aliases.
   */
  public List<ChangeEvent> getEvents() {
    return page.entries().stream()
        .filter(entry -> !Aliases.isEntryKey(entry.key()))
        .map(ChangeEvent::new)
        .toList();
  }

  /**
   * Returns true if the logs no longer have this partition's next writes. The following batches
   * then have a snapshot event for each record that changed, instead of each of its versions.
   */
  public boolean hasSkipped() {
    return page.skipped();
  }
}
