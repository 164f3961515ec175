package io.lineal.queue;

import static java.util.Objects.requireNonNull;

import io.lineal.config.HostSpread;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Computes the next step towards an even spread of the logs and the votes over the hosts, with no
 * log and no vote on a draining node. Logs are relocated only while ZooKeeper's voters are settled,
 * and the reverse, because a log's relocation needs ZooKeeper and a change of voters interrupts it.
 *
 * @param statuses of the nodes that have caught up
 */
record QueuePlanner(
    QueueMembership membership,
    Map<Integer, LedgerChain> chains,
    Map<QueueNodeAddress, PeerStatus> statuses) {

  private record Relocation(
      int partition,
      QueueMember source,
      QueueMember target,
      boolean required,
      int countDifference) {}

  /** Returns {@code membership} itself if there is nothing to do now. */
  QueueMembership planStep() {
    for (QueueMember member : membership.members()) {
      if (member.state() == QueueMember.State.JOINING && isReady(member)) {
        return membership.withMember(member.withState(QueueMember.State.ACTIVE));
      }
    }
    // One log is relocated at a time, because each relocation pauses its partition
    // (journal/placement.md).
    if (!areVotersSettled() || !streamPartitions().allMatch(this::isSettled)) {
      return membership;
    }
    return streamPartitions()
        .flatMap(partition -> resizeEnsemble(partition).stream())
        .findFirst()
        .or(this::relocateLog)
        .or(this::changeVoter)
        .orElseGet(this::markStableIfDone);
  }

  /**
   * Returns the size that {@code current}, an ensemble or the voters, should have once every node
   * is ready. It gives no host a new majority. Five nodes keep five copies of which a host has a
   * majority already, because three would tolerate one node failure less. That gains nothing once
   * any log has fewer.
   */
  private int computeTargetSize(List<QueueMember> current) {
    List<String> hosts = membership.listStayingHosts();
    boolean keepsFiveCopies =
        hosts.size() == 5
            && current.size() >= 5
            && streamPartitions()
                .allMatch(partition -> membership.listHolders(partition).size() >= 5)
            && current.stream()
                .anyMatch(member -> countOnHost(current, member) >= Quorums.getMajority(5));
    return keepsFiveCopies ? 5 : Quorums.computeSpreadCopyCount(hosts);
  }

  /**
   * Returns the size for an ensemble, or for the voters, of {@code currentSize}. It grows only if
   * enough nodes on enough hosts are ready, because an even size needs more nodes and tolerates no
   * more failures.
   */
  private int selectSize(int currentSize, int targetSize) {
    return currentSize >= targetSize || canSpreadCopies(streamTargets(), targetSize)
        ? targetSize
        : currentSize;
  }

  /** Returns true if {@code nodes} can hold {@code copyCount} with no avoidable host majority. */
  private boolean canSpreadCopies(Stream<QueueMember> nodes, int copyCount) {
    List<String> hosts = nodes.map(member -> member.address().host()).toList();
    return hosts.size() >= copyCount
        && (!Quorums.needsMajorityOnOneHost(hosts, copyCount)
            || Quorums.needsMajorityOnOneHost(membership.listStayingHosts(), copyCount));
  }

  /** A voter's replacement is added before it is removed, so there may be one too many. */
  private int selectVoterCount() {
    List<QueueMember> voters = membership.listVoters();
    int stayingCount = (int) voters.stream().filter(voter -> !voter.isDraining()).count();
    return selectSize(
        Math.max(stayingCount, Quorums.computeCopyCount(voters.size())), computeTargetSize(voters));
  }

  /** Q2: adds or removes one holder, if a majority of the result has every closed ledger. */
  private Optional<QueueMembership> resizeEnsemble(int partition) {
    List<QueueMember> holders = membership.listHolders(partition);
    int size = selectSize(holders.size(), computeTargetSize(holders));
    Stream<List<QueueMember>> candidates = Stream.empty();
    if (holders.size() < size) {
      candidates = streamLargerEnsembles(holders, size);
    } else if (holders.size() > size) {
      candidates = streamSmallerEnsembles(holders, size);
    } else if (size % 2 == 0) {
      // A node has failed during the growth. One more holder tolerates one more failure.
      candidates = streamLargerEnsembles(holders, Math.max(computeHostLimit(size + 1), size / 2));
    }
    return candidates
        .filter(next -> hasMajorityClosedLedgers(partition, next, next.size()))
        .findFirst()
        .map(next -> membership.withHolders(partition, next.stream()));
  }

  private Stream<List<QueueMember>> streamLargerEnsembles(
      List<QueueMember> holders, int hostLimit) {
    return streamTargets()
        .filter(target -> !holders.contains(target) && countOnHost(holders, target) < hostLimit)
        .sorted(compareByLoad(holders))
        .map(target -> Stream.concat(holders.stream(), Stream.of(target)).toList());
  }

  /**
   * Returns the next step towards {@code size} holders that are all ready and not draining, or
   * nothing if there are too few, or on too few hosts. A holder that is not ready may have lost its
   * disk, so it goes first.
   */
  private Stream<List<QueueMember>> streamSmallerEnsembles(List<QueueMember> holders, int size) {
    if (!canSpreadCopies(streamTargets().filter(holders::contains), size)) {
      return Stream.empty();
    }
    return holders.stream()
        .max(
            Comparator.comparing((QueueMember holder) -> !isReady(holder))
                .thenComparing(QueueMember::isDraining)
                .thenComparing(compareByLoad(holders)))
        .map(source -> holders.stream().filter(holder -> !holder.equals(source)).toList())
        .stream();
  }

  private Comparator<QueueMember> compareByLoad(List<QueueMember> holders) {
    return Comparator.comparingLong((QueueMember member) -> countOnHost(holders, member))
        .thenComparingInt(membership::countLogs);
  }

  private Optional<QueueMembership> relocateLog() {
    return findRelocation()
        .map(
            relocation ->
                membership.withLogRelocated(
                    relocation.partition(), relocation.source(), relocation.target()));
  }

  private QueueMembership markStableIfDone() {
    boolean unfinished =
        membership.members().stream()
            .anyMatch(
                member ->
                    member.state() == QueueMember.State.JOINING
                        || (member.isDraining()
                            && (member.voter() || membership.countLogs(member) > 0)));
    int voterCount = membership.listVoters().size();
    return unfinished || voterCount % 2 == 0 || voterCount > selectVoterCount()
        ? membership
        : membership.markStable();
  }

  /**
   * Returns true if a majority of the voters, and every ready one, has the current list of voters.
   * A voter that missed two changes could form a second quorum with a removed one (Q3).
   */
  private boolean areVotersSettled() {
    List<QueueMember> voters = membership.listVoters();
    List<QueueMember> lagging = voters.stream().filter(voter -> !hasCurrentVoters(voter)).toList();
    return voters.size() - lagging.size() >= Quorums.getMajority(voters.size())
        && lagging.stream().noneMatch(this::isReady);
  }

  private boolean hasCurrentVoters(QueueMember member) {
    PeerStatus status = statuses.get(member.address());
    return status != null
        && status.ready()
        && listVoterIds(status.membership()).equals(listVoterIds(membership));
  }

  private static List<Integer> listVoterIds(QueueMembership source) {
    return source.listVoters().stream().map(QueueMember::id).toList();
  }

  /** Q3: adds or removes one voter, so that each old quorum intersects each new one. */
  private Optional<QueueMembership> changeVoter() {
    List<QueueMember> voters = membership.listVoters();
    List<QueueMember> staying = voters.stream().filter(voter -> !voter.isDraining()).toList();
    if (!staying.stream().allMatch(this::hasCurrentVoters)) {
      return removeFailedVoter(voters);
    }
    int size = selectVoterCount();
    if (voters.size() > size) {
      QueueMember leaving =
          voters.stream()
              .filter(QueueMember::isDraining)
              .min(Comparator.comparing(this::isReady))
              .or(
                  () ->
                      voters.reversed().stream()
                          .max(Comparator.comparingLong(voter -> countOnHost(voters, voter))))
              .orElseThrow();
      return Optional.of(membership.withMember(leaving.withVoter(false)));
    }
    int hostLimit = computeHostLimit(size);
    // While a growth waits for a node, a vote that is added for a move would count as its next
    // step, and stay.
    boolean exceedsHostLimit =
        size == computeTargetSize(voters)
            && staying.stream().anyMatch(voter -> countOnHost(staying, voter) > hostLimit);
    return streamTargets()
        .filter(member -> !member.voter())
        .filter(
            member ->
                staying.size() < size
                    || (exceedsHostLimit && countOnHost(staying, member) < hostLimit))
        .min(Comparator.comparingLong(member -> countOnHost(staying, member)))
        .map(member -> membership.withMember(member.withVoter(true)));
  }

  /**
   * Q3: removes the only voter that lags, if it is down and the number of voters is even. The
   * others then tolerate one more failure. A node that only restarts its ZooKeeper peer has a
   * status.
   */
  private Optional<QueueMembership> removeFailedVoter(List<QueueMember> voters) {
    List<QueueMember> lagging = voters.stream().filter(voter -> !hasCurrentVoters(voter)).toList();
    return voters.size() % 2 == 0
            && lagging.size() == 1
            && !statuses.containsKey(lagging.getFirst().address())
        ? Optional.of(membership.withMember(lagging.getFirst().withVoter(false)))
        : Optional.empty();
  }

  /** Returns the most votes, and the most copies of a log, that one host may have. */
  private int computeHostLimit(int copyCount) {
    return HostSpread.computeLimit(membership.listStayingHosts(), copyCount);
  }

  private Optional<Relocation> findRelocation() {
    Map<QueueMember, Integer> logCounts =
        membership.members().stream()
            .collect(Collectors.toMap(member -> member, membership::countLogs));
    return streamPartitions()
        .flatMap(
            partition ->
                membership.listHolders(partition).stream()
                    .flatMap(source -> streamRelocations(partition, source, logCounts)))
        .filter(relocation -> relocation.required() || relocation.countDifference() > 1)
        .max(
            Comparator.comparing(Relocation::required)
                .thenComparingInt(Relocation::countDifference));
  }

  /**
   * Returns the possible relocations of a log from {@code source}. There are none unless the nodes
   * that stay are a majority that has every closed ledger (Q2).
   */
  private Stream<Relocation> streamRelocations(
      int partition, QueueMember source, Map<QueueMember, Integer> logCounts) {
    List<QueueMember> holders = membership.listHolders(partition);
    List<QueueMember> staying = holders.stream().filter(holder -> !holder.equals(source)).toList();
    if (!hasMajorityClosedLedgers(partition, staying, holders.size())) {
      return Stream.empty();
    }
    int hostLimit = computeHostLimit(holders.size());
    boolean required = source.isDraining() || countOnHost(staying, source) >= hostLimit;
    // While a log waits to shrink, hostLimit may permit a majority that its target size avoids.
    int targetLimit =
        Quorums.needsMajorityOnOneHost(membership.listStayingHosts(), computeTargetSize(holders))
            ? hostLimit
            : Math.min(hostLimit, holders.size() / 2);
    return streamTargets()
        .filter(target -> !holders.contains(target) && countOnHost(staying, target) < targetLimit)
        .map(
            target ->
                new Relocation(
                    partition,
                    source,
                    target,
                    required,
                    logCounts.getOrDefault(source, 0) - logCounts.getOrDefault(target, 0)));
  }

  private boolean isSettled(int partition) {
    List<QueueMember> readyHolders =
        membership.listHolders(partition).stream().filter(this::isReady).toList();
    return isOnAssignedEnsemble(partition)
        && readyHolders.size() >= Quorums.getMajority(membership.listHolders(partition).size())
        && readyHolders.stream().allMatch(holder -> hasClosedLedgers(partition, holder));
  }

  private boolean isOnAssignedEnsemble(int partition) {
    LedgerChain chain = chains.get(partition);
    return chain != null
        && chain.ensemble().bookieIds().equals(membership.getEnsemble(partition).bookieIds());
  }

  private boolean hasMajorityClosedLedgers(
      int partition, List<QueueMember> holders, int ensembleSize) {
    return holders.stream().filter(holder -> hasClosedLedgers(partition, holder)).count()
        >= Quorums.getMajority(ensembleSize);
  }

  private boolean hasClosedLedgers(int partition, QueueMember holder) {
    PeerStatus status = statuses.get(holder.address());
    return status != null
        && status
            .inventory()
            .coversAll(requireNonNull(chains.get(partition)).listClosedRanges(partition));
  }

  private boolean isReady(QueueMember member) {
    PeerStatus status = statuses.get(member.address());
    return status != null && status.ready();
  }

  private Stream<QueueMember> streamTargets() {
    return membership.members().stream()
        .filter(member -> member.state() == QueueMember.State.ACTIVE && isReady(member));
  }

  private Stream<Integer> streamPartitions() {
    return IntStream.range(0, membership.ensembles().size()).boxed();
  }

  private static long countOnHost(List<QueueMember> members, QueueMember reference) {
    return members.stream()
        .filter(member -> member.address().host().equals(reference.address().host()))
        .count();
  }
}
