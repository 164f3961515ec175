package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.WriteRequest;
import java.time.Duration;
import java.util.function.UnaryOperator;

/** Alters the stored record of a replica, as bad memory would. */
abstract class AlteredRecordScenario extends ScriptedScenario {

  AlteredRecordScenario() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
    liveness.checkConvergence();
    environment.loop.runFor(5 * SECOND);
    awaitVersion(
        client.write(0, createExpiringWrite(Operation.REPLACE, "password", Duration.ofDays(1))));
    liveness.checkConvergence();
  }

  static boolean hasAlteredField(Node node, Key key) {
    return new String(requireNonNull(node.getDisk().getValue(key)), ISO_8859_1).contains("valve");
  }

  static void alterField(Node node, Key key) {
    node.getDisk().putValue(key, alterField(requireNonNull(node.getDisk().getValue(key))));
  }

  /** They fill several pages, and exceed the leader's history. */
  void insertManyRecords() {
    for (int index = 0; index < 50; index++) {
      awaitVersion(update(0, Key.of("user" + index), "name"));
    }
    environment.loop.runFor(SECOND);
  }

  Client.Call updateWholeRecord(String fieldName) {
    return client.write(0, createWholeUpdate(fieldName));
  }

  /** E1: an update that changes the expiry time logs the whole record. */
  Write createWholeUpdate(String fieldName) {
    return createExpiringWrite(Operation.UPDATE, fieldName, Duration.ofDays(2));
  }

  long replaceRecord() {
    return awaitVersion(
        write(0, KEY, Operation.REPLACE, encodeField("password"), WriteRequest.AUTOMATIC_MASTER));
  }

  static byte[] alterField(byte[] record) {
    return replaceText(record, "value", "valve");
  }

  static byte[] replaceText(byte[] record, String target, String replacement) {
    return new String(record, ISO_8859_1).replace(target, replacement).getBytes(ISO_8859_1);
  }

  static void alterRecord(Node node, UnaryOperator<byte[]> alteration) {
    SimulatedDisk disk = node.getDisk();
    disk.putValue(KEY, alteration.apply(requireNonNull(disk.getValue(KEY))));
  }

  Node getStandby() {
    return cluster.getNodes(0).stream().filter(node -> !node.isLeader()).findFirst().orElseThrow();
  }

  byte[] getRemoteRecord() {
    return requireNonNull(cluster.selectLeader(1).getDisk().getValue(KEY));
  }
}
