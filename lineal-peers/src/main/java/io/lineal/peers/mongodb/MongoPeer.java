package io.lineal.peers.mongodb;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.lineal.admin.Polling;
import io.lineal.client.VersionedRecord;
import io.lineal.config.Address;
import io.lineal.config.StorageNodeConfig;
import io.lineal.peers.Deployment;
import io.lineal.peers.Peer;
import io.lineal.peers.ServerClient;
import io.lineal.protocol.Key;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.bson.Document;

/** One MongoDB replica set with a member at every site. Only the first can be the primary. */
public final class MongoPeer implements Peer {
  static final int PRIMARY_SITE = 0;

  private static final String REPLICA_SET = "bench";

  /** The reasons for the settings and the client options are in docs/peers.md. */
  private static final List<String> SETTINGS =
      List.of(
          "--replSet=" + REPLICA_SET,
          "--dbpath=.",
          "--nounixsocket",
          "--quiet",
          "--slowms=10000",
          "--oplogSize=1024",
          "--networkMessageCompressors=disabled",
          "--setParameter=diagnosticDataCollectionEnabled=false");

  private static final String CLIENT_OPTIONS =
      "directConnection=true&w=1&journal=true&retryWrites=false&retryReads=false"
          + "&maxPoolSize=128&maxConnecting=16"
          + String.format(
              Locale.ROOT,
              "&waitQueueTimeoutMS=%1$d&socketTimeoutMS=%1$d",
              REQUEST_TIMEOUT.toMillis());

  private final Map<StorageNodeConfig, MongoClient> adminClients = new ConcurrentHashMap<>();

  @Override
  public int getPartitionCount() {
    return 1;
  }

  @Override
  public int getPartition(Key key) {
    return PRIMARY_SITE;
  }

  @Override
  public void startServers(Deployment deployment) throws IOException, InterruptedException {
    List<StorageNodeConfig> servers = deployment.getServers(PRIMARY_SITE);
    List<Document> members = new ArrayList<>();
    for (StorageNodeConfig server : servers) {
      deployment.startServer(server, createCommand(server, servers.size()));
      members.add(
          new Document("_id", server.site())
              .append("host", deployment.openSharedRoute(server).toString())
              .append("priority", server.site() == PRIMARY_SITE ? 1 : 0));
    }
    Document config =
        new Document("_id", REPLICA_SET)
            .append("members", members)
            .append("settings", new Document("chainingAllowed", false));
    runCommand(servers.get(PRIMARY_SITE), new Document("replSetInitiate", config));
    if (!Polling.waitUntil(
        Deployment.START_TIMEOUT, () -> servers.stream().allMatch(this::isReady))) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "the replica set was not ready within %d s",
              Deployment.START_TIMEOUT.toSeconds()));
    }
  }

  @Override
  public ServerClient connect(Address address, int partition, EventLoop eventLoop) {
    return new MongoServerClient(createClient(address, CLIENT_OPTIONS), eventLoop);
  }

  @Override
  public long fetchReplicationOffset(StorageNodeConfig server) {
    return runCommand(server, new Document("hello", 1))
        .getEmbedded(List.of("lastWrite", "opTime", "ts"), BsonTimestamp.class)
        .getValue();
  }

  @Override
  public void scanRecords(
      StorageNodeConfig server, int partition, Consumer<VersionedRecord> consumer) {
    for (BsonDocument document : Documents.getCollection(getAdminClient(server)).find()) {
      consumer.accept(Documents.decodeRecord(Documents.getKey(document), document));
    }
  }

  @Override
  public void close() {
    adminClients.values().forEach(MongoClient::close);
  }

  private static ProcessBuilder createCommand(StorageNodeConfig server, int serverCount) {
    List<String> command = new ArrayList<>();
    command.addAll(
        List.of("mongod", "--bind_ip=" + server.host(), "--port=" + server.nativePort()));
    command.addAll(SETTINGS);
    // By default each server would take half of the machine's memory.
    command.add("--wiredTigerCacheSizePct=" + 0.5 / serverCount);
    return new ProcessBuilder(command);
  }

  private boolean isReady(StorageNodeConfig server) {
    return runCommand(server, new Document("hello", 1))
        .getBoolean(server.site() == PRIMARY_SITE ? "isWritablePrimary" : "secondary");
  }

  private Document runCommand(StorageNodeConfig server, Document command) {
    return getAdminClient(server).getDatabase("admin").runCommand(command);
  }

  private MongoClient getAdminClient(StorageNodeConfig server) {
    String options = "directConnection=true&socketTimeoutMS=" + Deployment.START_TIMEOUT.toMillis();
    return adminClients.computeIfAbsent(
        server, _ -> createClient(server.getNativeAddress(), options));
  }

  private static MongoClient createClient(Address address, String options) {
    return MongoClients.create("mongodb://%s/?%s".formatted(address, options));
  }
}
