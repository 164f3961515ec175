package io.lineal.cluster.wan;

import io.lineal.admin.Json;
import io.lineal.config.ClusterConfig;
import io.lineal.config.SiteConfig;
import io.lineal.files.DurableFiles;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** All links of a cluster. Changes are saved, so that they survive a restart of the proxy. */
final class LinkTable {
  private record Direction(int from, int to) {}

  private final Path stateFile;
  private final Map<Direction, Link> links = new LinkedHashMap<>();

  LinkTable(ClusterConfig config, Path stateFile) throws IOException {
    this.stateFile = stateFile;
    updateSites(config);
    if (Files.exists(stateFile)) {
      LinkReport saved = Json.parse(Files.readAllBytes(stateFile), LinkReport.class);
      saved.links().stream().map(LinkChange::fromStatus).forEach(this::applyChange);
    }
  }

  /** Creates the links of added sites, and drops those of removed ones. */
  synchronized void updateSites(ClusterConfig config) {
    List<Integer> sites = config.sites().stream().map(SiteConfig::id).toList();
    links.keySet().removeIf(link -> !sites.contains(link.from()) || !sites.contains(link.to()));
    for (int from : sites) {
      for (int to : sites) {
        links.putIfAbsent(
            new Direction(from, to),
            new Link(from, to, config.getRoundTrip(from, to).dividedBy(2)));
      }
    }
  }

  synchronized Link getLink(int from, int to) throws ProtocolException {
    Link link = links.get(new Direction(from, to));
    if (link == null) {
      throw new ProtocolException("site " + from + " or " + to + " has been removed");
    }
    return link;
  }

  synchronized LinkReport applyChanges(List<LinkChange> changes) throws IOException {
    changes.forEach(this::applyChange);
    LinkReport report =
        new LinkReport(
            LinkReport.FORMAT_VERSION,
            links.values().stream()
                .map(Link::getStatus)
                .filter(link -> link.from() != link.to())
                .toList());
    if (!changes.isEmpty()) {
      DurableFiles.writeString(stateFile, Json.format(report));
    }
    return report;
  }

  private void applyChange(LinkChange change) {
    links.values().forEach(link -> link.applyIfMatching(change));
  }
}
