package io.lineal.check.fault;

import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.client.Write;
import io.lineal.cluster.fault.Concurrently;
import io.lineal.cluster.fault.Fault;
import io.lineal.core.ReplicaStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One round of each scenario that fails links or sites. */
final class WanScenarios {
  /** Long enough for the other sites to take checkpoints and trim their logs. */
  static final Duration TRIM_DURATION = Duration.ofSeconds(45);

  /** Above the rate of the background writes, yet low enough that a copy lasts for seconds. */
  private static final long COPY_BYTES_PER_SECOND = 2 << 20;

  private interface Interruption {
    void interruptCopy(StatusMonitor.Copy copy) throws IOException, InterruptedException;
  }

  private WanScenarios() {}

  static void cutSiteBriefly(CheckContext context) throws IOException, InterruptedException {
    context.wan.cutSite(context.drawSite(), () -> Thread.sleep(context.drawDuration(5000, 8000)));
  }

  static void cutSiteUntilTrimmed(CheckContext context) throws IOException, InterruptedException {
    int site = context.drawSite();
    int sourceSite = context.wan.listOtherSites(site).getFirst();
    context.expectIncrement(
        "completed_copies",
        site,
        () -> context.wan.cutSite(site, () -> waitUntilTrimmed(context, sourceSite)));
  }

  /**
   * Waits for {@link #TRIM_DURATION}, and then until {@code site} retains less than half of what it
   * has appended since the call. At a low write rate, that time alone does not exceed the
   * retention. The margin covers the entries' headers, which only the appended bytes include.
   */
  private static void waitUntilTrimmed(CheckContext context, int site)
      throws IOException, InterruptedException {
    long initialBytes = context.monitor.sumCounter("appended_bytes", site);
    Thread.sleep(TRIM_DURATION);
    context.waitForEvent(
        "a trim of entries that were appended during the cut",
        () -> {
          List<ReplicaStatus> leaders = context.monitor.listLeaders(site);
          long appendedBytes = context.monitor.sumCounter("appended_bytes", site) - initialBytes;
          return leaders.size() == context.config.partitionCount()
              && 2 * leaders.stream().mapToLong(ReplicaStatus::logBytes).sum() < appendedBytes;
        });
  }

  /** X4: a write at one end of the link must become readable at the other end during the cut. */
  static void cutLink(CheckContext context) throws IOException, InterruptedException {
    int site = context.drawSite();
    int otherSite = context.drawElement(context.wan.listOtherSites(site));
    String key = "relay:" + context.random.nextLong();
    LinealClient writer = context.endpoints.getClient(site);
    writer.write(key, Write.replace(Map.of("name", "before")).withMasterSite(site));
    context.wan.cutLink(
        site,
        otherSite,
        () -> {
          Thread.sleep(context.drawDuration(3000, 8000));
          long version = writer.update(key, Map.of("name", "during")).version();
          context.waitForEvent(
              "a write to be relayed around the cut link",
              () ->
                  context.endpoints.getClient(otherSite).get(key, ReadOptions.ANY).getVersion()
                      >= version);
        });
  }

  static void interruptCopies(CheckContext context) throws IOException, InterruptedException {
    Duration downtime = context.getFailoverDuration();
    interruptCopy(
        context,
        copy ->
            context.nodes.killNode(
                context.findLeader(copy.sourceSite(), copy.partition()), downtime));
    interruptCopy(context, copy -> context.nodes.killNode(copy.receiver(), downtime));
    interruptCopy(
        context,
        copy ->
            context.wan.cutSite(
                copy.receiver().site(), () -> Thread.sleep(downtime.plusSeconds(3))));
  }

  static void destroySite(CheckContext context) throws IOException, InterruptedException {
    destroySite(context, context.drawSite());
  }

  static void destroySite(CheckContext context, int site) throws IOException, InterruptedException {
    cutSiteInStages(
        context,
        site,
        () ->
            context.nodes.wipeNodes(Fault.Kind.DESTROY_SITE, site, context.nodes.listNodes(site)));
  }

  /**
   * Cuts {@code site} from all but one site, then from all, and runs {@code killSite}. Its last
   * writes thus reach one other site, or none.
   */
  static void cutSiteInStages(CheckContext context, int site, Concurrently.Step killSite)
      throws IOException, InterruptedException {
    List<Integer> unreachedSites = new ArrayList<>(context.wan.listOtherSites(site));
    unreachedSites.remove(/* element */ context.drawElement(unreachedSites));
    context.wan.cutOneWay(
        site,
        unreachedSites,
        () -> {
          Thread.sleep(context.drawDuration(500, 1400));
          context.wan.cutOneWay(
              site,
              context.wan.listOtherSites(site),
              () -> {
                Thread.sleep(context.drawDuration(300, 600));
                killSite.run();
                context.nodes.restartProxy();
              });
        });
  }

  private static void interruptCopy(CheckContext context, Interruption interruption)
      throws IOException, InterruptedException {
    int site = context.drawSite();
    context.waitUntilReady();
    context.expectIncrement(
        "completed_copies",
        site,
        () ->
            context.wan.limitBandwidth(
                site,
                COPY_BYTES_PER_SECOND,
                () -> {
                  context.wan.cutSite(site, () -> Thread.sleep(TRIM_DURATION));
                  interruption.interruptCopy(
                      context.waitForValue(
                          "a checkpoint copy", () -> context.monitor.findCopy(site)));
                }));
  }
}
