package io.lineal.bench.fault;

import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.client.Write;
import io.lineal.config.NodeConfig;
import io.lineal.protocol.Key;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Cuts a site off and kills all its nodes, then looks for its acknowledged writes at the other
 * sites (T5). The site is restarted afterwards, because the audit needs every replica.
 */
final class SiteLoss extends FaultMeasurement {
  private static final Duration HEALTHY_TIME = Duration.ofSeconds(10);
  private static final int WRITERS_PER_PARTITION = 16;

  private final Map<Key, Long> singleSiteVersions = new ConcurrentHashMap<>();
  private final Map<Key, Long> twoSiteVersions = new ConcurrentHashMap<>();

  SiteLoss(BenchContext context) {
    super(context);
  }

  @Override
  void startProbes() {
    startWriters(1, singleSiteVersions);
    startWriters(2, twoSiteVersions);
  }

  @Override
  List<Figure> injectFault() throws IOException, InterruptedException {
    List<NodeConfig> nodes = context.site.listNodes();
    List<Figure> figures = new ArrayList<>();
    Thread.sleep(HEALTHY_TIME);
    try (Closeable _ = () -> context.nodes.startNodes(nodes)) {
      // The cut holds back the bytes in the proxy, which would otherwise outlive their sender.
      context.wan.cutSite(
          context.site.id(),
          () -> {
            context.nodes.sendKill(nodes);
            Thread.sleep(context.duration);
            figures.addAll(summarizeLosses());
          });
    }
    context.waitForStatus("the site had rejoined", BenchContext::isCurrent);
    return figures;
  }

  private List<Figure> summarizeLosses() {
    String missingName = "  whose last acknowledged write another site lacks";
    return List.of(
        Figure.createWithMin("records written for two sites", twoSiteVersions.size(), 1),
        Figure.createWithMax(missingName, countMissing(twoSiteVersions), 0),
        Figure.create("records written for one site", singleSiteVersions.size()),
        Figure.create(missingName, countMissing(singleSiteVersions)));
  }

  private void startWriters(int siteCount, Map<Key, Long> versions) {
    int site = context.site.id();
    LinealClient client = context.probes.getClient(site);
    Write write = Probes.createWrite(site).withSiteCount(siteCount);
    for (int index = 0; index < WRITERS_PER_PARTITION; index++) {
      for (Key key : context.probes.createRecords("sites-" + siteCount + "-" + index, site)) {
        context.probes.startProbe(() -> versions.put(key, client.write(key, write).version()));
      }
    }
  }

  private int countMissing(Map<Key, Long> versions) {
    List<LinealClient> survivors =
        context.wan.listOtherSites(context.site.id()).stream()
            .map(context.probes::getClient)
            .toList();
    return (int)
        versions.entrySet().stream()
            .filter(
                entry ->
                    survivors.stream()
                        .anyMatch(
                            client ->
                                client.get(entry.getKey(), ReadOptions.ANY).getVersion()
                                    < entry.getValue()))
            .count();
  }
}
