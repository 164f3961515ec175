package io.lineal.tools;

import io.lineal.admin.Polling;
import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.client.Session;
import io.lineal.client.VersionedRecord;
import io.lineal.client.WriteResult;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.ClusterConfig;
import io.lineal.config.SiteConfig;
import io.lineal.protocol.Key;
import io.lineal.protocol.Slots;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The last part of the demo: one user's record, from site to site and through a node kill. */
final class TravelScenario implements AutoCloseable {
  private static final String KEY = "user:ada";
  private static final String HOME_SITE = "us-west";
  private static final String DESTINATION_SITE = "ap-south";
  private static final int VISIT_WRITE_COUNT = 5;

  private final LocalCluster cluster;
  private final ClusterConfig config;
  private final PrintWriter output;
  private final Map<String, LinealClient> clients = new HashMap<>();
  private final Map<String, String> expectedFields = new LinkedHashMap<>();

  /** The session token, which a web application would keep in a cookie. */
  private @Nullable String token;

  TravelScenario(LocalCluster cluster, PrintWriter output) {
    this.cluster = cluster;
    this.config = cluster.getConfig();
    this.output = output;
  }

  /** Throws {@link IllegalStateException} if any site misses a change. */
  void run() throws IOException {
    printHeading("Ada signs up at %s and changes her password".formatted(HOME_SITE));
    writeField(HOME_SITE, "password", "first");
    writeField(HOME_SITE, "password", "second");

    printHeading("At %s she changes a privacy setting".formatted(DESTINATION_SITE));
    writeField(DESTINATION_SITE, "profile", "private");
    printHeading("With her session token, a local read at every site shows both changes");
    readAtEverySite();

    printHeading("She keeps writing from there, so her record's master follows her");
    int masterSite = 0;
    for (int count = 1; count <= VISIT_WRITE_COUNT; count++) {
      masterSite = writeField(DESTINATION_SITE, "logins", Integer.toString(count)).masterSite();
    }

    int partition = Slots.getPartition(Key.of(KEY).getSlot(), config.partitionCount());
    String leader = waitForLeader(masterSite, partition);
    printHeading(
        "SIGKILL ends %s, which masters her record; its standby takes over".formatted(leader));
    cluster.killNode(leader);
    writeField(DESTINATION_SITE, "password", "third");
    readAtEverySite();
    printHeading("Ada lost no change, and no site showed her an old password.");
  }

  @Override
  public void close() {
    clients.values().forEach(LinealClient::close);
  }

  /** On a small machine, a node can miss the timeout of one probe. */
  private String waitForLeader(int site, int partition) throws IOException {
    AtomicReference<Optional<String>> leader = new AtomicReference<>(Optional.empty());
    Polling.waitUntil(
        LocalCluster.START_TIMEOUT,
        () -> leader.updateAndGet(_ -> cluster.findLeader(site, partition)).isPresent());
    return leader
        .get()
        .orElseThrow(() -> new IOException("partition " + partition + " has no leader"));
  }

  private WriteResult writeField(String site, String name, String value) {
    Session session = openSession(site);
    long startNanos = System.nanoTime();
    WriteResult result = session.update(KEY, Map.of(name, value));
    String master = config.getSite(result.masterSite()).name();
    printStep(
        site, startNanos, result.version(), "set %s=%s; master %s".formatted(name, value, master));
    token = session.getToken().encode();
    expectedFields.put(name, value);
    return result;
  }

  private void readAtEverySite() {
    for (SiteConfig site : config.sites()) {
      Session session = openSession(site.name());
      long startNanos = System.nanoTime();
      VersionedRecord record = session.get(Key.of(KEY), ReadOptions.MONOTONIC);
      printStep(site.name(), startNanos, record.getVersion(), "read " + record.toMap());
      if (!record.toMap().equals(expectedFields)) {
        throw new IllegalStateException(
            String.format(
                Locale.ROOT,
                "%s returned version %d, which lacks a change",
                site.name(),
                record.getVersion()));
      }
    }
  }

  private Session openSession(String site) {
    LinealClient client =
        clients.computeIfAbsent(site, _ -> SiteClients.connectClient(config.getSite(site)));
    return token == null ? client.createSession() : client.restoreSession(token);
  }

  private void printHeading(String text) {
    output.printf("%n%s%n", text);
  }

  private void printStep(String site, long startNanos, long version, String description) {
    long elapsedMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
    output.printf(
        Locale.ROOT, "  %-8s %5d ms  version %-3d %s%n", site, elapsedMillis, version, description);
  }
}
