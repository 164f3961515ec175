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
 * The steps here stay within one group; {@link GroupPlanner} has the others.
 */
final class QueuePlanner {

  private record Relocation(
      int partition,
      QueueMember source,
      QueueMember target,
      boolean required,
      int countDifference) {}

  private final QueueMembership membership;
  private final Map<Integer, LedgerChain> chains;
  private final Map<QueueNodeAddress, PeerStatus> statuses;
  private final QueueGroups groups;
  private final GroupPlanner groupPlanner;

  /** {@code statuses} are those of the nodes that have caught up. */
  QueuePlanner(
      QueueMembership membership,
      Map<Integer, LedgerChain> chains,
      Map<QueueNodeAddress, PeerStatus> statuses) {
    this.membership = membership;
    this.chains = chains;
    this.statuses = statuses;
    groups = membership.getGroups();
    groupPlanner = new GroupPlanner(membership, this::isReady);
  }

  QueueMembership getMembership() {
    return membership;
  }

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
        .or(groupPlanner::startTransfer)
        .orElseGet(this::markStableIfDone);
  }

  /**
   * Returns the size that {@code current}, an ensemble or the voters, should have once every node
   * is ready. It gives no host a new majority. Five nodes keep five copies of which a host has a
   * majority already, because three would tolerate one node failure less. That gains nothing once
   * any log has fewer.
   */
  private int computeTargetSize(List<QueueMember> current) {
    List<String> hosts = listGroupHosts(current);
    boolean keepsFiveCopies =
        hosts.size() == 5
            && current.size() >= 5
            && streamPartitions()
                .filter(partition -> membership.getGroup(partition) == current.getFirst().group())
                .allMatch(partition -> membership.listHolders(partition).size() >= 5)
            && current.stream()
                .anyMatch(member -> member.countOnSameHost(current) >= Quorums.getMajority(5));
    return keepsFiveCopies ? 5 : Quorums.computeSpreadCopyCount(hosts);
  }

  /**
   * Returns the size for an ensemble, or for the voters, of {@code currentSize}. It grows only if
   * enough nodes on enough hosts are ready, because an even size needs more nodes and tolerates no
   * more failures.
   */
  private int selectSize(List<QueueMember> current, int currentSize) {
    int targetSize = computeTargetSize(current);
    return currentSize >= targetSize || canSpreadCopies(streamTargets(current).toList(), targetSize)
        ? targetSize
        : currentSize;
  }

  /** Returns true if {@code nodes} can hold {@code copyCount} with no avoidable host majority. */
  private boolean canSpreadCopies(List<QueueMember> nodes, int copyCount) {
    List<String> hosts = nodes.stream().map(QueueMember::getHost).toList();
    return hosts.size() >= copyCount
        && (!Quorums.needsMajorityOnOneHost(hosts, copyCount)
            || Quorums.needsMajorityOnOneHost(listGroupHosts(nodes), copyCount));
  }

  /** A voter's replacement is added before it is removed, so there may be one too many. */
  private int selectVoterCount() {
    List<QueueMember> voters = membership.listVoters();
    int stayingCount = (int) voters.stream().filter(voter -> !voter.isDraining()).count();
    return selectSize(voters, Math.max(stayingCount, Quorums.computeCopyCount(voters.size())));
  }

  /** Q2: adds or removes one holder, if a majority of the result has every closed ledger. */
  private Optional<QueueMembership> resizeEnsemble(int partition) {
    Stream<List<QueueMember>> candidates =
        groupPlanner.isInOwnGroup(partition)
            ? streamResizedEnsembles(membership.listHolders(partition))
            : groupPlanner.planHolders(partition).stream();
    return candidates
        .filter(next -> hasMajorityClosedLedgers(partition, next, next.size()))
        .findFirst()
        .map(next -> membership.withHolders(partition, next.stream()));
  }

  private Stream<List<QueueMember>> streamResizedEnsembles(List<QueueMember> holders) {
    int size = selectSize(holders, holders.size());
    if (holders.size() < size) {
      return streamLargerEnsembles(holders, size);
    }
    if (holders.size() > size) {
      return streamSmallerEnsembles(holders, size);
    }
    // If a node has failed during the growth, one more holder tolerates one more failure.
    return size % 2 == 0
        ? streamLargerEnsembles(holders, Math.max(computeHostLimit(holders, size + 1), size / 2))
        : Stream.empty();
  }

  private Stream<List<QueueMember>> streamLargerEnsembles(
      List<QueueMember> holders, int hostLimit) {
    return streamTargets(holders)
        .filter(target -> !holders.contains(target) && target.countOnSameHost(holders) < hostLimit)
        .sorted(compareByLoad(holders))
        .map(target -> Stream.concat(holders.stream(), Stream.of(target)).toList());
  }

  /**
   * Returns the next step towards {@code size} holders that are all ready and not draining, or
   * nothing if there are too few, or on too few hosts. A holder that is not ready may have lost its
   * disk, so it goes first.
   */
  private Stream<List<QueueMember>> streamSmallerEnsembles(List<QueueMember> holders, int size) {
    if (!canSpreadCopies(streamTargets(holders).filter(holders::contains).toList(), size)) {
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
    return Comparator.comparingLong((QueueMember member) -> member.countOnSameHost(holders))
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
    boolean hasSurplus =
        membership.hasSeveralGroups()
            ? !groupPlanner.isFinished()
            : voterCount > selectVoterCount();
    return unfinished || voterCount % 2 == 0 || hasSurplus ? membership : membership.markStable();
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
    if (membership.hasSeveralGroups()) {
      return groupPlanner.changeVoter();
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
                          .max(Comparator.comparingLong(voter -> voter.countOnSameHost(voters))))
              .orElseThrow();
      return Optional.of(membership.withMember(leaving.withVoter(false)));
    }
    int hostLimit = computeHostLimit(voters, size);
    // While a growth waits for a node, a vote that is added for a move would count as its next
    // step, and stay.
    boolean exceedsHostLimit =
        size == computeTargetSize(voters)
            && staying.stream().anyMatch(voter -> voter.countOnSameHost(staying) > hostLimit);
    return streamTargets(voters)
        .filter(member -> !member.voter())
        .filter(
            member ->
                staying.size() < size
                    || (exceedsHostLimit && member.countOnSameHost(staying) < hostLimit))
        .min(Comparator.comparingLong(member -> member.countOnSameHost(staying)))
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
  private int computeHostLimit(List<QueueMember> current, int copyCount) {
    return HostSpread.computeLimit(listGroupHosts(current), copyCount);
  }

  private Optional<Relocation> findRelocation() {
    Map<QueueMember, Integer> logCounts =
        membership.members().stream()
            .collect(Collectors.toMap(member -> member, membership::countLogs));
    return streamPartitions()
        .filter(groupPlanner::isInOwnGroup)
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
    int hostLimit = computeHostLimit(holders, holders.size());
    boolean required = source.isDraining() || source.countOnSameHost(staying) >= hostLimit;
    // While a log waits to shrink, hostLimit may permit a majority that its target size avoids.
    int targetLimit =
        Quorums.needsMajorityOnOneHost(listGroupHosts(holders), computeTargetSize(holders))
            ? hostLimit
            : Math.min(hostLimit, holders.size() / 2);
    return streamTargets(holders)
        .filter(
            target -> !holders.contains(target) && target.countOnSameHost(staying) < targetLimit)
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
        && chain.ensemble().queueNodeIds().equals(membership.getEnsemble(partition).queueNodeIds());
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

  /** Returns the ready, active members of the group to which all of {@code nodes} belong. */
  private Stream<QueueMember> streamTargets(List<QueueMember> nodes) {
    return groupPlanner.streamTargets(nodes.getFirst().group());
  }

  /** Returns the host of each member of the group of {@code nodes} that is not draining. */
  private List<String> listGroupHosts(List<QueueMember> nodes) {
    return groups.listHosts(nodes.getFirst().group());
  }

  private Stream<Integer> streamPartitions() {
    return IntStream.range(0, membership.ensembles().size()).boxed();
  }
}
