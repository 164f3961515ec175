package io.lineal.cluster.fault;

import io.lineal.cluster.LocalCluster;
import io.lineal.cluster.fault.Concurrently.Step;
import io.lineal.cluster.fault.Fault.Kind;
import io.lineal.config.ClusterConfig;
import io.lineal.config.SiteConfig;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/**
 * Faults of links between sites. Each lasts until the given step returns or throws. The end of one
 * cut ends all cuts.
 */
public record WanFaults(ClusterConfig config, LocalCluster cluster, FaultLog log) {
  public void cutSite(int site, Step step) throws IOException, InterruptedException {
    cluster.getWan().cutSite(site);
    runAndHeal(Kind.CUT_SITE, getSiteName(site), site, step);
  }

  public void cutLink(int firstSite, int secondSite, Step step)
      throws IOException, InterruptedException {
    cluster.getWan().cutLink(firstSite, secondSite);
    runAndHeal(
        Kind.CUT_LINK, getSiteName(firstSite) + " <-> " + getSiteName(secondSite), firstSite, step);
  }

  /** Cuts the direction from {@code site} to each of {@code destinations}. */
  public void cutOneWay(int site, List<Integer> destinations, Step step)
      throws IOException, InterruptedException {
    for (int destination : destinations) {
      cluster.getWan().cutOneWay(site, destination);
    }
    runAndHeal(
        Kind.CUT_ONE_WAY,
        getSiteName(site) + " -> " + destinations.stream().map(this::getSiteName).toList(),
        site,
        step);
  }

  public void delayLink(int firstSite, int secondSite, Duration roundTrip, Step step)
      throws IOException, InterruptedException {
    cluster.getWan().setRoundTrip(firstSite, secondSite, roundTrip);
    Duration configured = config.getRoundTrip(firstSite, secondSite);
    try (Closeable _ = () -> cluster.getWan().setRoundTrip(firstSite, secondSite, configured)) {
      log.recordFault(
          Kind.SLOW_LINK,
          String.format(
              Locale.ROOT,
              "%s <-> %s at %d ms",
              getSiteName(firstSite),
              getSiteName(secondSite),
              roundTrip.toMillis()),
          firstSite,
          step);
    }
  }

  /** Caps each link to {@code site}. */
  public void limitBandwidth(int site, long bytesPerSecond, Step step)
      throws IOException, InterruptedException {
    setInboundBandwidth(site, bytesPerSecond);
    try (Closeable _ = () -> setInboundBandwidth(site, 0)) {
      log.recordFault(
          Kind.SLOW_LINK,
          String.format(Locale.ROOT, "to %s at %d bytes/s", getSiteName(site), bytesPerSecond),
          site,
          step);
    }
  }

  public List<Integer> listOtherSites(int site) {
    return config.sites().stream().map(SiteConfig::id).filter(other -> other != site).toList();
  }

  private void setInboundBandwidth(int site, long bytesPerSecond) throws IOException {
    for (int source : listOtherSites(site)) {
      cluster.getWan().setBandwidth(source, site, bytesPerSecond);
    }
  }

  /** The recorded interval lies within the cut, which the checks rely on. */
  private void runAndHeal(Kind kind, String target, int site, Step step)
      throws IOException, InterruptedException {
    try (Closeable _ = cluster.getWan()::heal) {
      log.recordFault(kind, target, site, step);
    }
  }

  private String getSiteName(int site) {
    return config.getSite(site).name();
  }
}
