package io.lineal.bench.fault;

import static java.util.Objects.requireNonNull;

import io.lineal.admin.ClientCredentials;
import io.lineal.client.LinealClient;
import io.lineal.client.Write;
import io.lineal.config.ClusterConfig;
import io.lineal.config.SiteConfig;
import io.lineal.protocol.Key;
import io.lineal.protocol.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** A client at each site, and the probes that use them. Their keys are outside any workload. */
final class Probes implements AutoCloseable {
  private final ClusterConfig config;
  private final Map<Integer, LinealClient> clientsBySite = new TreeMap<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  Probes(ClusterConfig config) {
    this.config = config;
    for (SiteConfig site : config.sites()) {
      clientsBySite.put(site.id(), ClientCredentials.createBuilder(config, site).connect());
    }
  }

  LinealClient getClient(int site) {
    return requireNonNull(clientsBySite.get(site));
  }

  /** Returns an update that keeps its record at {@code masterSite}, whichever site sends it. */
  static Write createWrite(int masterSite) {
    return Write.update(Map.of("probe", "value")).withMasterSite(masterSite);
  }

  /** Returns one key of each partition, after creating its record at {@code masterSite}. */
  List<Key> createRecords(String name, int masterSite) {
    List<Key> keys =
        IntStream.range(0, config.partitionCount())
            .mapToObj(partition -> findKey(name, partition))
            .toList();
    // One after another, the records of 256 partitions take over a minute.
    keys.stream()
        .map(key -> getClient(masterSite).writeAsync(key, createWrite(masterSite)))
        .toList()
        .forEach(CompletableFuture::join);
    return keys;
  }

  Probe startProbe(Runnable request) {
    Probe probe = new Probe();
    threads.execute(() -> probe.repeatRequest(request));
    return probe;
  }

  /** Starts a writer per partition at {@code clientSite}, to records of {@code masterSite}. */
  List<Probe> startWriters(int clientSite, int masterSite) {
    return createRecords(clientSite + "-to-" + masterSite, masterSite).stream()
        .map(key -> startProbe(() -> getClient(clientSite).write(key, createWrite(masterSite))))
        .toList();
  }

  /** Starts the writers from {@code site} to every other site, and back. */
  List<Probe> startRemoteWriters(int site) {
    List<Probe> writers = new ArrayList<>();
    for (int other : clientsBySite.keySet()) {
      if (other != site) {
        writers.addAll(startWriters(site, other));
        writers.addAll(startWriters(other, site));
      }
    }
    return writers;
  }

  /** Starts the writers whose client or master is at {@code site}. */
  List<Probe> startAllWriters(int site) {
    List<Probe> writers = new ArrayList<>(startWriters(site, site));
    writers.addAll(startRemoteWriters(site));
    return writers;
  }

  static double computeLongestGapMillis(List<Probe> probes, Interval period) {
    return probes.stream()
        .mapToDouble(probe -> probe.computeLongestGapMillis(period))
        .max()
        .orElse(0);
  }

  void stopProbes() {
    threads.shutdownNow();
    threads.close();
  }

  @Override
  public void close() {
    stopProbes();
    clientsBySite.values().forEach(LinealClient::close);
  }

  private Key findKey(String name, int partition) {
    return IntStream.iterate(0, suffix -> suffix + 1)
        .mapToObj(suffix -> Key.of("probe:" + name + ":" + suffix))
        .filter(key -> Slots.getPartition(key.getSlot(), config.partitionCount()) == partition)
        .findFirst()
        .orElseThrow();
  }
}
