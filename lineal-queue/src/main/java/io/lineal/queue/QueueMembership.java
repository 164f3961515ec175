package io.lineal.queue;

import io.lineal.config.HostSpread;
import io.lineal.config.QueueNodeConfig;
import io.lineal.protocol.FormatLevel;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A site's queue nodes, and the ensemble of them that should store each partition log. An
 * operator's change is refused with {@link IllegalArgumentException}.
 *
 * @param version grows with each change; 0 if it is derived from the configuration and not stored
 * @param ensembles by partition, the IDs of the members in ascending order
 * @param logGroups by partition, the group that has the log, or to which it is being transferred
 * @param stable true if the coordinator has finished the work of the last change
 */
public record QueueMembership(
    long version,
    int nextId,
    List<QueueMember> members,
    List<List<Integer>> ensembles,
    List<Integer> logGroups,
    boolean stable) {
  static final String PATH = "/queue";
  static final SharedValue.Format<QueueMembership> FORMAT =
      new SharedValue.Format<>(
          getVersion(FormatLevel.CURRENT),
          QueueMembership::write,
          QueueMembership::read,
          Map.of(getVersion(FormatLevel.PREVIOUS), QueueMembership::read),
          membership ->
              getVersion(membership.usesGroups() ? FormatLevel.CURRENT : FormatLevel.PREVIOUS));

  /** Precedes a membership with groups. A {@link PeerStatus} has no format version for it. */
  private static final long GROUPS_MARKER = -1;

  static int getVersion(FormatLevel level) {
    return level.select(1, 2);
  }

  /** Returns what a node assumes until the first storage node has stored a membership. */
  static QueueMembership createUnstored(ConfiguredNodes nodes) {
    return createInitial(0, nodes, 1);
  }

  static QueueMembership createInitial(
      long version, List<QueueNodeAddress> nodes, int partitionCount) {
    return createInitial(version, ConfiguredNodes.createSingleGroup(nodes), partitionCount);
  }

  /** Assigns the logs to the groups in rotation. */
  static QueueMembership createInitial(long version, ConfiguredNodes nodes, int partitionCount) {
    List<QueueMember> observers =
        IntStream.range(0, nodes.addresses().size())
            .mapToObj(
                index ->
                    new QueueMember(
                        index + 1,
                        nodes.addresses().get(index),
                        nodes.groups().get(index),
                        QueueMember.State.ACTIVE,
                        false))
            .toList();
    QueueGroups groups = collectGroups(observers);
    List<Integer> groupIds = groups.listCompleteGroups();
    List<Integer> logGroups =
        IntStream.range(0, partitionCount)
            .mapToObj(partition -> groupIds.get(partition % groupIds.size()))
            .toList();
    List<List<Integer>> ensembles = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      int group = logGroups.get(partition);
      List<QueueMember> candidates =
          observers.stream().filter(node -> node.group() == group).toList();
      // A group that is created with five nodes tolerates the loss of any two, on whatever hosts.
      int size = candidates.size() == 5 ? 5 : groups.computeCopyCount(group);
      int firstIndex = partition / groupIds.size() * size;
      ensembles.add(
          listIds(
              HostSpread.selectNodes(candidates, QueueMember::getHost, firstIndex, size).stream()));
    }
    List<Integer> voterIds =
        groupIds.size() == 1
            ? ensembles.getFirst()
            : listIds(groups.selectVoters(observers, _ -> true).stream());
    List<QueueMember> members =
        observers.stream().map(node -> node.withVoter(voterIds.contains(node.id()))).toList();
    return new QueueMembership(
        version, members.size() + 1, members, List.copyOf(ensembles), logGroups, true);
  }

  /** Returns the number of logs that share the disks of the group of {@code partition}. */
  public int countLogsOfGroup(int partition) {
    return Collections.frequency(logGroups, getGroup(partition));
  }

  public int countLogs(QueueMember member) {
    return (int) ensembles.stream().filter(ensemble -> ensemble.contains(member.id())).count();
  }

  QueueMembership addNode(QueueNodeAddress address) {
    return addNode(address, QueueNodeConfig.DEFAULT_GROUP);
  }

  /** Adds a node, or ends its drain. A new group gets logs once it has three ready nodes. */
  public QueueMembership addNode(QueueNodeAddress address, int group) {
    if (members.size() == 1) {
      throw new IllegalArgumentException(
          "a site that was created with one queue node cannot get another");
    }
    Optional<QueueMember> existing = findMember(address.getQueueNodeId());
    if (existing.isPresent()) {
      if (!existing.get().address().equals(address)) {
        throw new IllegalArgumentException(
            "the site has a queue node with other ports: " + existing.get().address());
      }
      if (existing.get().group() != group) {
        throw new IllegalArgumentException(
            String.format(
                Locale.ROOT,
                "the queue node at %s is in group %d, not %d; to change its group, remove it and add it with an empty data directory",
                address.getQueueNodeId(),
                existing.get().group(),
                group));
      }
      return existing.get().isDraining()
          ? withMember(existing.get().withState(QueueMember.State.JOINING))
          : this;
    }
    List<QueueMember> next = new ArrayList<>(members);
    next.add(new QueueMember(nextId, address, group, QueueMember.State.JOINING, false));
    return new QueueMembership(
        version + 1, nextId + 1, List.copyOf(next), ensembles, logGroups, false);
  }

  public QueueMembership drainNode(String queueNodeId) {
    QueueMember member =
        findMember(queueNodeId)
            .orElseThrow(
                () -> new IllegalArgumentException("the site has no queue node at " + queueNodeId));
    if (member.isDraining()) {
      return this;
    }
    long remainingCount = getGroups().listHosts(member.group()).size() - 1L;
    int minCount = Math.min(members.size(), Quorums.MIN_COPY_COUNT);
    if (remainingCount < minCount && getGroups().listCompleteGroups().contains(member.group())) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "%d queue nodes would remain%s, but each log needs %d; add a node first%s",
              remainingCount,
              hasSeveralGroups() ? " in group " + member.group() : "",
              minCount,
              hasSeveralGroups() ? ", or name all nodes of the group" : ""));
    }
    return withMember(member.withState(QueueMember.State.DRAINING));
  }

  /** Drains all nodes of {@code group}, whose logs are transferred to the other groups. */
  public QueueMembership drainGroup(int group) {
    if (getGroups().listCompleteGroups().equals(List.of(group))) {
      throw new IllegalArgumentException(
          "no other group has 3 queue nodes to take the logs of group "
              + group
              + "; add nodes first");
    }
    QueueMembership next = this;
    for (QueueMember member : members) {
      if (member.group() == group && !member.isDraining()) {
        next = next.withMember(member.withState(QueueMember.State.DRAINING));
      }
    }
    return next;
  }

  /** Removes a node whose drain has ended. */
  public QueueMembership removeNode(String queueNodeId) {
    QueueMember member = findMember(queueNodeId).orElse(null);
    if (member == null) {
      return this;
    }
    if (!member.isDraining() || !stable) {
      throw new IllegalArgumentException("the queue node at " + queueNodeId + " is not drained");
    }
    List<QueueMember> next = members.stream().filter(other -> other.id() != member.id()).toList();
    return new QueueMembership(version + 1, nextId, next, ensembles, logGroups, true);
  }

  QueueGroups getGroups() {
    return collectGroups(members);
  }

  private static QueueGroups collectGroups(List<QueueMember> members) {
    return new QueueGroups(
        members.stream()
            .filter(member -> !member.isDraining())
            .collect(
                Collectors.groupingBy(
                    QueueMember::group,
                    Collectors.mapping(QueueMember::getHost, Collectors.toList()))));
  }

  /** Returns true if the previous release cannot read this membership. */
  boolean usesGroups() {
    return members.stream().anyMatch(member -> member.group() != QueueNodeConfig.DEFAULT_GROUP);
  }

  boolean hasSeveralGroups() {
    return members.stream().map(QueueMember::group).distinct().count() > 1;
  }

  public int getGroup(int partition) {
    return logGroups.get(partition % logGroups.size());
  }

  private static List<Integer> listIds(Stream<QueueMember> nodes) {
    return nodes.map(QueueMember::id).sorted().toList();
  }

  Optional<QueueMember> findMember(String queueNodeId) {
    return members.stream()
        .filter(member -> member.address().getQueueNodeId().equals(queueNodeId))
        .findAny();
  }

  List<QueueNodeAddress> listAddresses() {
    return members.stream().map(QueueMember::address).toList();
  }

  List<QueueMember> listVoters() {
    return members.stream().filter(QueueMember::voter).toList();
  }

  /** A log outside the partitions, such as the warm-up log, shares the ensemble of one. */
  List<QueueMember> listHolders(int partition) {
    List<Integer> ids = ensembles.get(partition % ensembles.size());
    return members.stream().filter(member -> ids.contains(member.id())).toList();
  }

  Ensemble getEnsemble(int partition) {
    return new Ensemble(
        version,
        listHolders(partition).stream().map(member -> member.address().getQueueNodeId()).toList());
  }

  QueueMembership withMember(QueueMember changed) {
    List<QueueMember> next =
        members.stream().map(member -> member.id() == changed.id() ? changed : member).toList();
    return new QueueMembership(version + 1, nextId, next, ensembles, logGroups, false);
  }

  QueueMembership withLogRelocated(int partition, QueueMember source, QueueMember target) {
    return withHolders(
        partition,
        listHolders(partition).stream().map(holder -> holder.equals(source) ? target : holder));
  }

  QueueMembership withHolders(int partition, Stream<QueueMember> holders) {
    List<List<Integer>> next = new ArrayList<>(ensembles);
    next.set(partition, listIds(holders));
    return new QueueMembership(version + 1, nextId, members, List.copyOf(next), logGroups, false);
  }

  QueueMembership withLogGroup(int partition, int group) {
    List<Integer> next = new ArrayList<>(logGroups);
    next.set(partition, group);
    return new QueueMembership(version + 1, nextId, members, ensembles, List.copyOf(next), false);
  }

  QueueMembership markStable() {
    return stable
        ? this
        : new QueueMembership(version + 1, nextId, members, ensembles, logGroups, true);
  }

  static void write(DataOutput output, QueueMembership membership) throws IOException {
    boolean usesGroups = membership.usesGroups();
    if (usesGroups) {
      output.writeLong(GROUPS_MARKER);
    }
    output.writeLong(membership.version);
    output.writeInt(membership.nextId);
    MetadataEncoding.writeList(
        output,
        membership.members,
        (out, member) -> {
          if (usesGroups) {
            out.writeInt(member.group());
          }
          QueueMember.write(out, member);
        });
    MetadataEncoding.writeList(
        output,
        membership.ensembles,
        (out, ids) -> MetadataEncoding.writeList(out, ids, DataOutput::writeInt));
    if (usesGroups) {
      MetadataEncoding.writeList(output, membership.logGroups, DataOutput::writeInt);
    }
    output.writeBoolean(membership.stable);
  }

  static QueueMembership read(DataInput input) throws IOException {
    long firstValue = input.readLong();
    boolean usesGroups = firstValue == GROUPS_MARKER;
    long version = usesGroups ? input.readLong() : firstValue;
    MetadataEncoding.Decoder<Integer> groupDecoder =
        usesGroups ? DataInput::readInt : _ -> QueueNodeConfig.DEFAULT_GROUP;
    int nextId = input.readInt();
    List<QueueMember> members =
        MetadataEncoding.readList(input, in -> QueueMember.read(in, groupDecoder.read(in)));
    List<List<Integer>> ensembles =
        MetadataEncoding.readList(input, in -> MetadataEncoding.readList(in, DataInput::readInt));
    List<Integer> logGroups =
        usesGroups
            ? MetadataEncoding.readList(input, DataInput::readInt)
            : Collections.nCopies(ensembles.size(), QueueNodeConfig.DEFAULT_GROUP);
    return new QueueMembership(version, nextId, members, ensembles, logGroups, input.readBoolean());
  }
}
