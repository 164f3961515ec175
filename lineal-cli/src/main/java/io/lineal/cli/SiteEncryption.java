package io.lineal.cli;

import static io.lineal.status.EncryptionStatus.NO_KEY;

import io.lineal.status.EncryptionStatus;
import io.lineal.status.NodeStatus;
import io.lineal.status.QueueNodeStatus;
import io.lineal.status.ReplicaReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Which master keys the data of one site is under. A key is named by its ID, or by {@code none}.
 *
 * @param activeKeys those with which the storage nodes encrypt new data
 * @param keysByNode those that each storage node has
 * @param storeBytes the size of the stores' files, by key
 * @param logKeys the keys of the logs' untrimmed entries
 * @param staleJournalBytes the size of the queue's files that may have trimmed entries of others
 * @param complete true if every node and replica has reported
 */
record SiteEncryption(
    Set<String> activeKeys,
    Map<String, List<String>> keysByNode,
    Map<String, Long> storeBytes,
    Set<String> logKeys,
    long staleJournalBytes,
    boolean complete) {
  private static final EncryptionStatus NO_KEYS = new EncryptionStatus(NO_KEY, List.of(), null);

  static SiteEncryption collect(Collection<NodeStatus> statuses, int storageNodeCount) {
    Set<String> activeKeys = new TreeSet<>();
    Map<String, List<String>> keysByNode = new TreeMap<>();
    Map<String, Long> storeBytes = new TreeMap<>();
    Set<String> logKeys = new TreeSet<>();
    Set<String> queueNodes = new TreeSet<>();
    Map<String, Long> staleBytes = new HashMap<>();
    boolean complete = statuses.size() == storageNodeCount;
    for (NodeStatus status : statuses) {
      activeKeys.add(getEncryption(status).activeKey());
      keysByNode.put(status.node(), getEncryption(status).keys());
      for (ReplicaReport replica : status.replicas()) {
        if (replica.store() == null) {
          complete = false;
        } else {
          replica
              .store()
              .bytesByMasterKey()
              .forEach((key, bytes) -> storeBytes.merge(key, bytes, Long::sum));
        }
      }
      for (QueueNodeStatus node : status.queueNodes()) {
        queueNodes.add(node.node());
        if (node.encryption() != null) {
          logKeys.addAll(node.encryption().logKeys());
          staleBytes.merge(node.node(), node.encryption().staleBytes(), Math::max);
        }
      }
    }
    return new SiteEncryption(
        activeKeys,
        keysByNode,
        storeBytes,
        logKeys,
        staleBytes.values().stream().mapToLong(Long::longValue).sum(),
        complete && !queueNodes.isEmpty() && staleBytes.size() == queueNodes.size());
  }

  private static EncryptionStatus getEncryption(NodeStatus status) {
    return status.encryption() == null ? NO_KEYS : status.encryption();
  }

  /** Returns the keys without which some data cannot be read, or new data cannot be written. */
  Set<String> listUsedKeys() {
    Set<String> keys = new TreeSet<>(activeKeys);
    keys.addAll(storeBytes.keySet());
    keys.addAll(logKeys);
    keys.remove(NO_KEY);
    return keys;
  }

  List<String> listProblems(Collection<NodeStatus> statuses) {
    List<String> problems = new ArrayList<>();
    for (NodeStatus status : statuses) {
      EncryptionStatus node = getEncryption(status);
      if (node.problem() != null) {
        problems.add(status.node() + ": " + node.problem());
      }
      listUsedKeys().stream()
          .filter(key -> !node.keys().contains(key))
          .forEach(
              key ->
                  problems.add(
                      "%s lacks master key %s, which its site uses".formatted(status.node(), key)));
      if (activeKeys.size() > 1 && node.activeKey().equals(NO_KEY)) {
        problems.add(status.node() + " does not encrypt, unlike other nodes of its site");
      }
    }
    return problems;
  }

  String describe() {
    if (listUsedKeys().isEmpty()) {
      return activeKeys.isEmpty() ? "unknown" : "off";
    }
    List<String> pending = new ArrayList<>();
    storeBytes.forEach(
        (key, bytes) -> {
          if (!activeKeys.equals(Set.of(key))) {
            pending.add(formatBytes(bytes) + " of stores " + describeKey(key));
          }
        });
    logKeys.stream()
        .filter(key -> !activeKeys.equals(Set.of(key)))
        .forEach(key -> pending.add("log entries " + describeKey(key)));
    if (staleJournalBytes > 0) {
      pending.add(formatBytes(staleJournalBytes) + " of queue files with trimmed entries");
    }
    if (!complete) {
      pending.add("the data of nodes that have not reported");
    }
    return "active key %s; %s"
        .formatted(
            String.join(" or ", activeKeys),
            pending.isEmpty()
                ? "all data is under it"
                : "remaining: " + String.join(", ", pending));
  }

  private static String describeKey(String key) {
    return key.equals(NO_KEY) ? "unencrypted" : "under " + key;
  }

  private static String formatBytes(long bytes) {
    return String.format(Locale.ROOT, "%,d MiB", Math.ceilDiv(bytes, 1 << 20));
  }
}
