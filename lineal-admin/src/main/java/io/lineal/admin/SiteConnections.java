package io.lineal.admin;

import io.lineal.admin.SiteReport.PartitionReport;
import io.lineal.admin.SiteReport.State;
import io.lineal.client.LinealClient;
import io.lineal.client.RefusedException;
import io.lineal.config.SiteConfig;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The clients of a command that works with several sites. Each connects when it is first needed.
 */
public final class SiteConnections implements AutoCloseable {
  private final SiteConnector connector;
  private final Map<Integer, LinealClient> clientsBySite = new HashMap<>();
  private final Map<Integer, RefusedException> failuresBySite = new HashMap<>();

  /**
   * The IDs of the sites that take part in the cluster, and of those that once did.
   *
   * @param joining the sites that wait to join; they are active only once a member has logged them
   */
  public record Members(SortedSet<Integer> active, Set<Integer> former, Set<Integer> joining) {}

  public SiteConnections(SiteConnector connector) {
    this.connector = connector;
  }

  /** Throws the {@link RefusedException} of the only attempt, if that has failed. */
  public LinealClient getClient(SiteConfig site) throws IOException {
    RefusedException failure = failuresBySite.get(site.id());
    if (failure != null) {
      throw failure;
    }
    LinealClient client = clientsBySite.get(site.id());
    if (client == null) {
      try {
        client = connector.connect(site);
      } catch (RefusedException e) {
        failuresBySite.put(site.id(), e);
        throw e;
      }
      clientsBySite.put(site.id(), client);
    }
    return client;
  }

  /** Combines what the reachable ones of {@code sites} have logged. */
  public Members fetchMembers(List<SiteConfig> sites) throws IOException {
    Members members = new Members(new TreeSet<>(), new TreeSet<>(), new TreeSet<>());
    for (SiteConfig site : sites) {
      if (!members.former().contains(site.id()) && isReachable(site)) {
        SiteReport report = new SiteAdmin(getClient(site)).fetchReport();
        for (PartitionReport partition : report.partitions()) {
          if (partition.state() == State.JOINING) {
            members.joining().add(site.id());
          } else {
            members.active().addAll(partition.activeSiteIds());
          }
        }
        members.former().addAll(report.formerSiteIds());
      }
    }
    members.active().removeAll(members.former());
    members.joining().removeAll(members.former());
    return members;
  }

  @Override
  public void close() {
    clientsBySite.values().forEach(LinealClient::close);
  }

  boolean isReachable(SiteConfig site) throws IOException {
    try {
      var _ = getClient(site);
      return true;
    } catch (RefusedException _) {
      return false;
    }
  }
}
