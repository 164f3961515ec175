package io.lineal.core.replication;

import io.lineal.core.format.Membership;
import io.lineal.core.format.SiteSet;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A leader's {@link RemoteSite} for every site ID, and the lists that follow its membership. */
final class RemoteSites {
  private final ReplicaRuntime runtime;
  private final List<RemoteSite> sitesById;
  private final List<RemoteSite> activeSites = new ArrayList<>();
  private final List<RemoteSite> origins = new ArrayList<>();

  RemoteSites(ReplicaRuntime runtime, Membership membership) {
    SiteSet active = runtime.getOtherSites(membership);
    this.runtime = runtime;
    this.sitesById =
        IntStream.range(0, Limits.MAX_SITE_COUNT)
            .mapToObj(site -> new RemoteSite(runtime, site, active.contains(site)))
            .toList();
    update(membership);
  }

  /** Includes unused IDs, because a message can name a site that this one has not logged yet. */
  List<RemoteSite> getSitesById() {
    return sitesById;
  }

  /** Returns a live list of the other sites that take part in the cluster. */
  List<RemoteSite> getActiveSites() {
    return activeSites;
  }

  /** Returns a live list of the other sites, former ones included. It grows only at its end. */
  List<RemoteSite> getOrigins() {
    return origins;
  }

  void update(Membership membership) {
    SiteSet active = runtime.getOtherSites(membership);
    List<RemoteSite> current = active.stream().mapToObj(sitesById::get).toList();
    if (!activeSites.equals(current)) {
      activeSites.clear();
      activeSites.addAll(current);
    }
    active.union(membership.getInactiveSites()).without(runtime.getSite()).stream()
        .mapToObj(sitesById::get)
        .filter(site -> !origins.contains(site))
        .forEach(origins::add);
  }
}
