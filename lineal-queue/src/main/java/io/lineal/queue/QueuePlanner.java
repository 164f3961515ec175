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
    return findRelocation()
        .map(
            relocation ->
                membership.withLogRelocated(
                    relocation.partition(), relocation.source(), relocation.target()))
        .or(this::changeVoter)
        .orElseGet(this::markStableIfDone);
  }

  private QueueMembership markStableIfDone() {
    boolean unfinished =
        membership.members().stream()
            .anyMatch(
                member ->
                    member.state() == QueueMember.State.JOINING
                        || (member.isDraining()
                            && (member.voter() || membership.countLogs(member) > 0)));
    return unfinished || membership.listVoters().size() > membership.getEnsembleSize()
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
    if (voters.size() > membership.getEnsembleSize()) {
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
    int hostLimit = computeHostLimit();
    boolean exceedsHostLimit =
        staying.stream().anyMatch(voter -> countOnHost(staying, voter) > hostLimit);
    return streamTargets()
        .filter(member -> !member.voter())
        .filter(
            member ->
                staying.size() < voters.size()
                    || (exceedsHostLimit && countOnHost(staying, member) < hostLimit))
        .min(Comparator.comparingLong(member -> countOnHost(staying, member)))
        .map(member -> membership.withMember(member.withVoter(true)));
  }

  /** Returns the most votes, and the most copies of a log, that one host may have. */
  private int computeHostLimit() {
    return HostSpread.computeLimit(
        membership.members().stream()
            .filter(member -> !member.isDraining())
            .map(member -> member.address().host())
            .toList(),
        membership.getEnsembleSize());
  }

  private Optional<Relocation> findRelocation() {
    Map<QueueMember, Integer> logCounts =
        membership.members().stream()
            .collect(Collectors.toMap(member -> member, membership::countLogs));
    int hostLimit = computeHostLimit();
    return streamPartitions()
        .flatMap(
            partition ->
                membership.listHolders(partition).stream()
                    .flatMap(source -> streamRelocations(partition, source, logCounts, hostLimit)))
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
      int partition, QueueMember source, Map<QueueMember, Integer> logCounts, int hostLimit) {
    List<QueueMember> holders = membership.listHolders(partition);
    List<QueueMember> staying = holders.stream().filter(holder -> !holder.equals(source)).toList();
    if (!hasMajorityClosedLedgers(partition, staying)) {
      return Stream.empty();
    }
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
        && readyHolders.size() >= Quorums.getMajority(membership.getEnsembleSize())
        && readyHolders.stream().allMatch(holder -> hasClosedLedgers(partition, holder));
  }

  private boolean isOnAssignedEnsemble(int partition) {
    LedgerChain chain = chains.get(partition);
    return chain != null
        && chain.ensemble().bookieIds().equals(membership.getEnsemble(partition).bookieIds());
  }

  private boolean hasMajorityClosedLedgers(int partition, List<QueueMember> holders) {
    return holders.stream().filter(holder -> hasClosedLedgers(partition, holder)).count()
        >= Quorums.getMajority(membership.getEnsembleSize());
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
