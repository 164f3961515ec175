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
   * Returns the size for an ensemble, or for the voters, of {@code currentSize}. It grows only if
   * enough nodes are ready, because an even size needs more nodes and tolerates no more failures.
   */
  private int selectSize(int currentSize) {
    int targetSize = membership.getTargetSize();
    return currentSize >= targetSize || streamTargets().count() >= targetSize
        ? targetSize
        : currentSize;
  }

  /** A voter's replacement is added before it is removed, so there may be one too many. */
  private int selectVoterCount() {
    List<QueueMember> voters = membership.listVoters();
    int stayingCount = (int) voters.stream().filter(voter -> !voter.isDraining()).count();
    return selectSize(Math.max(stayingCount, Quorums.computeCopyCount(voters.size())));
  }

  /** Q2: adds or removes one holder, if a majority of the result has every closed ledger. */
  private Optional<QueueMembership> resizeEnsemble(int partition) {
    List<QueueMember> holders = membership.listHolders(partition);
    int size = selectSize(holders.size());
    Stream<List<QueueMember>> candidates = Stream.empty();
    if (holders.size() < size) {
      candidates =
          streamTargets()
              .filter(target -> !holders.contains(target))
              .sorted(compareByLoad(holders))
              .map(target -> Stream.concat(holders.stream(), Stream.of(target)).toList());
    } else if (holders.size() > size) {
      candidates =
          holders.stream()
              .sorted(
                  Comparator.comparing(QueueMember::isDraining)
                      .thenComparing(compareByLoad(holders))
                      .reversed())
              .map(source -> holders.stream().filter(holder -> !holder.equals(source)).toList());
    }
    return candidates
        .filter(next -> hasMajorityClosedLedgers(partition, next, next.size()))
        .findFirst()
        .map(next -> membership.withHolders(partition, next.stream()));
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
    return unfinished || membership.listVoters().size() > selectVoterCount()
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
      return Optional.empty();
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
    boolean exceedsHostLimit =
        staying.stream().anyMatch(voter -> countOnHost(staying, voter) > hostLimit);
    return streamTargets()
        .filter(member -> !member.voter())
        .filter(
            member ->
                staying.size() < size
                    || (exceedsHostLimit && countOnHost(staying, member) < hostLimit))
        .min(Comparator.comparingLong(member -> countOnHost(staying, member)))
        .map(member -> membership.withMember(member.withVoter(true)));
  }

  /** Returns the most votes, and the most copies of a log, that one host may have. */
  private int computeHostLimit(int copyCount) {
    return HostSpread.computeLimit(
        membership.members().stream()
            .filter(member -> !member.isDraining())
            .map(member -> member.address().host())
            .toList(),
        copyCount);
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
    return streamTargets()
        .filter(target -> !holders.contains(target) && countOnHost(staying, target) < hostLimit)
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
        && requireNonNull(chains.get(partition)).listClosedRanges(partition).stream()
            .allMatch(status.inventory()::covers);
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
