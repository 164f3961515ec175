package io.lineal.queue;

import io.lineal.config.HostSpread;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A site's queue nodes, and the ensemble of them that should store each partition log. An
 * operator's change is refused with {@link IllegalArgumentException}.
 *
 * @param version grows with each change; 0 if it is derived from the configuration and not stored
 * @param ensembles by partition, the IDs of the members in ascending order
 * @param stable true if the coordinator has finished the work of the last change
 */
public record QueueMembership(
    long version,
    int nextId,
    List<QueueMember> members,
    List<List<Integer>> ensembles,
    boolean stable) {
  static final String PATH = "/queue";
  static final SharedValue.Format<QueueMembership> FORMAT =
      new SharedValue.Format<>(1, QueueMembership::write, QueueMembership::read);

  /** Returns what a node assumes until the first storage node has stored a membership. */
  static QueueMembership createUnstored(List<QueueNodeAddress> nodes) {
    return createInitial(0, nodes, 1);
  }

  static QueueMembership createInitial(
      long version, List<QueueNodeAddress> nodes, int partitionCount) {
    // A site that is created with five nodes tolerates the loss of any two, on whatever hosts.
    int size =
        nodes.size() == 5
            ? 5
            : Quorums.computeSpreadCopyCount(nodes.stream().map(QueueNodeAddress::host).toList());
    List<List<Integer>> ensembles =
        IntStream.range(0, partitionCount)
            .mapToObj(
                partition ->
                    HostSpread.selectNodes(nodes, QueueNodeAddress::host, partition * size, size))
            .map(
                selected ->
                    selected.stream().map(node -> nodes.indexOf(node) + 1).sorted().toList())
            .toList();
    List<QueueMember> members =
        IntStream.rangeClosed(1, nodes.size())
            .mapToObj(
                id ->
                    new QueueMember(
                        id,
                        nodes.get(id - 1),
                        QueueMember.State.ACTIVE,
                        ensembles.getFirst().contains(id)))
            .toList();
    return new QueueMembership(version, nodes.size() + 1, members, ensembles, true);
  }

  public int countLogs(QueueMember member) {
    return (int) ensembles.stream().filter(ensemble -> ensemble.contains(member.id())).count();
  }

  /** Adds a node, or ends its drain. */
  public QueueMembership addNode(QueueNodeAddress address) {
    if (members.size() == 1) {
      throw new IllegalArgumentException(
          "a site that was created with one queue node cannot get another");
    }
    Optional<QueueMember> existing = findMember(address.getBookieId());
    if (existing.isPresent()) {
      if (!existing.get().address().equals(address)) {
        throw new IllegalArgumentException(
            "the site has a queue node with other ports: " + existing.get().address());
      }
      return existing.get().isDraining()
          ? withMember(existing.get().withState(QueueMember.State.JOINING))
          : this;
    }
    List<QueueMember> next = new ArrayList<>(members);
    next.add(new QueueMember(nextId, address, QueueMember.State.JOINING, false));
    return new QueueMembership(version + 1, nextId + 1, List.copyOf(next), ensembles, false);
  }

  public QueueMembership drainNode(String bookieId) {
    QueueMember member =
        findMember(bookieId)
            .orElseThrow(
                () -> new IllegalArgumentException("the site has no queue node at " + bookieId));
    if (member.isDraining()) {
      return this;
    }
    long remainingCount = members.stream().filter(other -> !other.isDraining()).count() - 1;
    int minCount = Math.min(members.size(), Quorums.MIN_COPY_COUNT);
    if (remainingCount < minCount) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "%d queue nodes would remain, but each log needs %d; add a node first",
              remainingCount,
              minCount));
    }
    return withMember(member.withState(QueueMember.State.DRAINING));
  }

  /** Removes a node whose drain has ended. */
  public QueueMembership removeNode(String bookieId) {
    QueueMember member = findMember(bookieId).orElse(null);
    if (member == null) {
      return this;
    }
    if (!member.isDraining() || !stable) {
      throw new IllegalArgumentException("the queue node at " + bookieId + " is not drained");
    }
    List<QueueMember> next = members.stream().filter(other -> other.id() != member.id()).toList();
    return new QueueMembership(version + 1, nextId, next, ensembles, true);
  }

  /** Returns the host of each member that is not draining. */
  List<String> listStayingHosts() {
    return members.stream()
        .filter(member -> !member.isDraining())
        .map(member -> member.address().host())
        .toList();
  }

  Optional<QueueMember> findMember(String bookieId) {
    return members.stream()
        .filter(member -> member.address().getBookieId().equals(bookieId))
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
        listHolders(partition).stream().map(member -> member.address().getBookieId()).toList());
  }

  QueueMembership withMember(QueueMember changed) {
    List<QueueMember> next =
        members.stream().map(member -> member.id() == changed.id() ? changed : member).toList();
    return new QueueMembership(version + 1, nextId, next, ensembles, false);
  }

  QueueMembership withLogRelocated(int partition, QueueMember source, QueueMember target) {
    return withHolders(
        partition,
        listHolders(partition).stream().map(holder -> holder.equals(source) ? target : holder));
  }

  QueueMembership withHolders(int partition, Stream<QueueMember> holders) {
    List<List<Integer>> next = new ArrayList<>(ensembles);
    next.set(partition, holders.map(QueueMember::id).sorted().toList());
    return new QueueMembership(version + 1, nextId, members, List.copyOf(next), false);
  }

  QueueMembership markStable() {
    return stable ? this : new QueueMembership(version + 1, nextId, members, ensembles, true);
  }

  static void write(DataOutput output, QueueMembership membership) throws IOException {
    output.writeLong(membership.version);
    output.writeInt(membership.nextId);
    MetadataEncoding.writeList(output, membership.members, QueueMember::write);
    MetadataEncoding.writeList(
        output,
        membership.ensembles,
        (out, ids) -> MetadataEncoding.writeList(out, ids, DataOutput::writeInt));
    output.writeBoolean(membership.stable);
  }

  static QueueMembership read(DataInput input) throws IOException {
    return new QueueMembership(
        input.readLong(),
        input.readInt(),
        MetadataEncoding.readList(input, QueueMember::read),
        MetadataEncoding.readList(input, in -> MetadataEncoding.readList(in, DataInput::readInt)),
        input.readBoolean());
  }
}
