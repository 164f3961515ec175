package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.Change;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Three sites of two replicas with no random faults, and the calls that scripts make on them. */
abstract class ScriptedScenario {
  static final Key KEY = Key.of("user");
  static final Key OTHER_KEY = Key.of("other");
  static final long TIMEOUT = 9 * SECOND;

  final Environment environment;
  final Cluster cluster;
  final Client client;
  final LivenessChecker liveness;

  ScriptedScenario(boolean importsByValue, long retentionBytes) {
    this(importsByValue, retentionBytes, FaultRates.NONE);
  }

  ScriptedScenario(boolean importsByValue, long retentionBytes, FaultRates rates) {
    this(importsByValue, retentionBytes, /* maxLogBytes= */ 1000 * retentionBytes, rates);
  }

  ScriptedScenario(
      boolean importsByValue, long retentionBytes, long maxLogBytes, FaultRates rates) {
    this(createConfiguration(importsByValue, retentionBytes, maxLogBytes, rates));
  }

  ScriptedScenario(Configuration configuration) {
    this(new Environment(Long.getLong("simulator.scenarioSeed", 1)), configuration);
  }

  ScriptedScenario(Environment environment, Configuration configuration) {
    this.environment = environment;
    cluster = new Cluster(environment, configuration);
    client = new Client(cluster);
    liveness = new LivenessChecker(cluster, client);
  }

  static Configuration createConfiguration(
      boolean importsByValue, long retentionBytes, long maxLogBytes, FaultRates rates) {
    return new Configuration(
        List.of(2, 2, 2),
        importsByValue,
        /* suspicionTimeout= */ Duration.ofMillis(250),
        /* historyBytes= */ 4000,
        /* memoryBytes= */ 1L << 30,
        retentionBytes,
        maxLogBytes,
        rates);
  }

  Client.Call update(int site, Key key, String fieldName) {
    return write(
        site, key, Operation.UPDATE, encodeField(fieldName), WriteRequest.AUTOMATIC_MASTER);
  }

  /** Sends one attempt of an update to the leader, which neither delays nor loses the reply. */
  void submitUpdate(int site, Key key, Consumer<Reply> onReply) {
    submitUpdate(site, key, encodeField("name"), onReply);
  }

  void submitUpdate(int site, Key key, byte[] fields, Consumer<Reply> onReply) {
    Write write = createWrite(key, Operation.UPDATE, fields, WriteRequest.AUTOMATIC_MASTER);
    cluster.replyChecker.submitWrite(cluster.selectLeader(site), write, onReply);
  }

  Client.Call write(int site, Key key, Operation operation, byte[] fields, int masterSite) {
    return client.write(site, createWrite(key, operation, fields, masterSite));
  }

  Write createWrite(Key key, Operation operation, byte[] fields, int masterSite) {
    return createWrite(key, operation, fields, /* siteCount= */ 1, masterSite);
  }

  Write createWrite(Key key, Operation operation, byte[] fields, int siteCount, int masterSite) {
    return createWrite(key, operation, fields, siteCount, masterSite, TIMEOUT);
  }

  /** Returns an update with the timeout that a client has by default. */
  Write createDefaultUpdate(Key key) {
    return createWrite(
        key,
        Operation.UPDATE,
        encodeField("name"),
        /* siteCount= */ 1,
        WriteRequest.AUTOMATIC_MASTER,
        Limits.DEFAULT_TIMEOUT.toNanos());
  }

  private Write createWrite(
      Key key,
      Operation operation,
      byte[] fields,
      int siteCount,
      int masterSite,
      long timeoutNanos) {
    WriteRequest request =
        new WriteRequest(
            0,
            key,
            environment.loop.getNanos() + timeoutNanos,
            environment.random.nextLong(),
            operation,
            fields,
            WriteRequest.UNCONDITIONAL,
            siteCount,
            masterSite);
    return cluster.timelines.registerWrite(request);
  }

  /** Returns a write of one field to {@link #KEY}, which then expires after {@code timeToLive}. */
  Write createExpiringWrite(Operation operation, String fieldName, Duration timeToLive) {
    return createExpiringWrite(KEY, operation, fieldName, timeToLive);
  }

  Write createExpiringWrite(Key key, Operation operation, String fieldName, Duration timeToLive) {
    WriteRequest request =
        new WriteRequest(
            0,
            key,
            environment.loop.getNanos() + TIMEOUT,
            environment.random.nextLong(),
            operation,
            encodeField(fieldName),
            WriteRequest.UNCONDITIONAL,
            /* siteCount= */ 1,
            WriteRequest.AUTOMATIC_MASTER,
            ExpiryChange.after(timeToLive));
    return cluster.timelines.registerWrite(request);
  }

  Client.Call readAny(int site, Key key) {
    long deadlineNanos = environment.loop.getNanos() + TIMEOUT;
    return client.read(site, new ReadRequest(0, key, deadlineNanos, ReadLevel.ANY, 0));
  }

  long awaitVersion(Client.Call call) {
    waitUntil(call::isDone);
    Reply reply = requireNonNull(call.getFinalReply(), "the call timed out");
    assertThat(reply.status()).isEqualTo(Status.OK);
    return reply.getVersion();
  }

  /** Leaves {@link #KEY} at site 0 with version 3, which {@code site} has logged in full. */
  void insertKeyThrough(int site) {
    liveness.checkConvergence();
    awaitVersion(update(0, KEY, "name"));
    awaitVersion(moveKey(KEY, site));
    assertThat(awaitVersion(moveKey(KEY, 0))).isEqualTo(3);
    liveness.checkConvergence();
  }

  Client.Call moveKey(Key key, int site) {
    return write(0, key, Operation.MOVE, Bytes.EMPTY, site);
  }

  /** From now on, logs have moves between two other sites only by reference, as in 0.1.0. */
  void logMovesByReference() {
    for (int site = 0; site < cluster.getSiteCount(); site++) {
      int ownSite = site;
      cluster
          .getLog(site)
          .converter
          .omitChanges(change -> isMoveBetweenOtherSites(change, ownSite));
    }
  }

  private boolean isMoveBetweenOtherSites(Change change, int site) {
    return change.isMutation()
        && change.getOrigin() != site
        && change.getNextMasterSite() != site
        && change.getNextMasterSite() != change.getOrigin()
        && !change.isMultiSite()
        && !change.isTombstone()
        && cluster.timelines.getMembership(site).getMember(change.getOrigin()).isActive();
  }

  void destroySiteZero() {
    cluster.getNodes(0).forEach(Node::crash);
    cluster.replaceLog(0);
    restartWithEmptyDisks(cluster.getNodes(0));
  }

  void rebuildSiteZero() {
    cluster.operator.rebuild(0);
    liveness.checkSitesServing();
  }

  static void restartWithEmptyDisks(List<Node> nodes) {
    for (Node node : nodes) {
      node.crash();
      node.replaceDisk(new SimulatedDisk());
      node.start();
    }
  }

  /**
   * Runs the set-up of a test that is expected to fail. An assertion or a {@link Violation} in
   * {@code setUp} must not count as the expected failure, so it becomes another exception.
   */
  static <T> T runSetUp(Supplier<T> setUp) {
    try {
      return setUp.get();
    } catch (AssertionError failure) {
      throw new IllegalStateException("the set-up of the test failed", failure);
    }
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(environment.loop.runUntil(condition, TIMEOUT + SECOND)).isTrue();
  }

  /** The value has no repetition for LZ4 to remove, so that it takes its full size on a link. */
  static byte[] encodeLargeField(int byteCount) {
    byte[] value = new byte[byteCount];
    Random random = new Random(byteCount);
    for (int index = 0; index < byteCount; index++) {
      value[index] = (byte) random.nextInt('!', '~');
    }
    return new FieldsBuilder().set("large".getBytes(UTF_8), value).build();
  }

  static byte[] encodeField(String name) {
    return new FieldsBuilder().set(name.getBytes(UTF_8), "value".getBytes(UTF_8)).build();
  }
}
