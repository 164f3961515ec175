package io.lineal.cluster.wan;

import io.lineal.cluster.Json;
import io.lineal.config.ClusterConfig;
import io.lineal.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** All links of a cluster. Changes are saved, so that they survive a restart of the proxy. */
final class LinkTable {
  private final int siteCount;
  private final Path stateFile;
  private final List<Link> links = new ArrayList<>();

  LinkTable(ClusterConfig config, Path stateFile) throws IOException {
    this.siteCount = config.sites().size();
    this.stateFile = stateFile;
    for (int from = 0; from < siteCount; from++) {
      for (int to = 0; to < siteCount; to++) {
        links.add(new Link(from, to, config.getRoundTrip(from, to).dividedBy(2)));
      }
    }
    if (Files.exists(stateFile)) {
      LinkReport saved = Json.parse(Files.readAllBytes(stateFile), LinkReport.class);
      saved.links().stream().map(LinkChange::fromStatus).forEach(this::applyChange);
    }
  }

  Link getLink(int from, int to) {
    return links.get(from * siteCount + to);
  }

  synchronized LinkReport applyChanges(List<LinkChange> changes) throws IOException {
    changes.forEach(this::applyChange);
    LinkReport report =
        new LinkReport(
            LinkReport.FORMAT_VERSION,
            links.stream().map(Link::getStatus).filter(link -> link.from() != link.to()).toList());
    if (!changes.isEmpty()) {
      DurableFiles.writeString(stateFile, Json.format(report));
    }
    return report;
  }

  private void applyChange(LinkChange change) {
    links.forEach(link -> link.applyIfMatching(change));
  }
}
