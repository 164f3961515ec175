package io.lineal.queue;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Q7: the steps of {@link QueuePlanner} that involve several groups. It spreads the logs evenly
 * over the complete groups, and gives the votes to the nodes that {@link QueueGroups} selects.
 */
final class GroupPlanner {
  private record Transfer(int partition, int targetGroup) {}

  private final QueueMembership membership;
  private final QueueGroups groups;
  private final List<Integer> completeGroups;
  private final Predicate<QueueMember> isReady;

  GroupPlanner(QueueMembership membership, Predicate<QueueMember> isReady) {
    this.membership = membership;
    this.groups = membership.getGroups();
    this.completeGroups = groups.listCompleteGroups();
    this.isReady = isReady;
  }

  /** Returns true if the log's group is complete and has all of its holders. */
  boolean isInOwnGroup(int partition) {
    return hasCompleteGroup(partition) && listForeignHolders(partition).isEmpty();
  }

  /**
   * Returns the next ensemble of a log that is being transferred to its group. The holders of that
   * group are added before the others are removed. Replacing them one by one would pass through
   * ensembles in which one lost disk in each group is a lost majority.
   */
  Optional<List<QueueMember>> planHolders(int partition) {
    int group = membership.getGroup(partition);
    List<QueueMember> holders = membership.listHolders(partition);
    QueueMember leaving =
        listForeignHolders(partition).stream()
            .min(Comparator.comparing(isReady::test))
            .orElse(null);
    if (leaving == null || !hasCompleteGroup(partition)) {
      return Optional.empty();
    }
    List<QueueMember> staying = holders.stream().filter(holder -> !holder.equals(leaving)).toList();
    List<QueueMember> arrived = streamTargets(group).filter(holders::contains).toList();
    if (arrived.size() >= groups.computeCopyCount(group)) {
      return Optional.of(staying);
    }
    // With a holder that is down, a larger ensemble has no majority with the closed ledgers (Q2).
    List<QueueMember> retained =
        isReady.test(leaving) && holders.size() < Quorums.MAX_COPY_COUNT ? holders : staying;
    return streamTargets(group)
        .filter(target -> !holders.contains(target))
        .min(
            Comparator.comparingLong((QueueMember target) -> target.countOnSameHost(arrived))
                .thenComparingInt(membership::countLogs))
        .map(target -> Stream.concat(retained.stream(), Stream.of(target)).toList());
  }

  /** Assigns a log to another group, if the previous transfer has ended and that group is ready. */
  Optional<QueueMembership> startTransfer() {
    if (streamPartitions().anyMatch(this::isTransferring)) {
      return Optional.empty();
    }
    return findTransfer(completeGroups.stream().filter(this::isGroupReady).toList())
        .map(transfer -> membership.withLogGroup(transfer.partition(), transfer.targetGroup()));
  }

  /** Q3: adds one of the missing voters once all are ready, and then removes one of the others. */
  Optional<QueueMembership> changeVoter() {
    List<QueueMember> missing = selectVoters().stream().filter(node -> !node.voter()).toList();
    if (missing.isEmpty()) {
      return streamSurplusVoters()
          .min(Comparator.comparing(isReady::test))
          .map(voter -> membership.withMember(voter.withVoter(false)));
    }
    return missing.stream().allMatch(this::isTarget)
        ? Optional.of(membership.withMember(missing.getFirst().withVoter(true)))
        : Optional.empty();
  }

  /** Returns true if no log and no vote has to leave its group. */
  boolean isFinished() {
    return streamPartitions().allMatch(this::isInOwnGroup)
        && findTransfer(completeGroups).isEmpty()
        && streamSurplusVoters().findAny().isEmpty();
  }

  private Optional<Transfer> findTransfer(List<Integer> targetGroups) {
    int target = targetGroups.stream().min(Comparator.comparingInt(this::countLogs)).orElse(-1);
    if (target < 0) {
      return Optional.empty();
    }
    int largest = Collections.max(completeGroups, Comparator.comparingInt(this::countLogs));
    return streamPartitions()
        .filter(partition -> !hasCompleteGroup(partition))
        .findFirst()
        .or(
            () ->
                countLogs(largest) - countLogs(target) > 1
                    ? Optional.of(membership.logGroups().lastIndexOf(largest))
                    : Optional.empty())
        .map(partition -> new Transfer(partition, target));
  }

  private boolean isTransferring(int partition) {
    return hasCompleteGroup(partition) && !isInOwnGroup(partition);
  }

  private boolean hasCompleteGroup(int partition) {
    return completeGroups.contains(membership.getGroup(partition));
  }

  private boolean isGroupReady(int group) {
    return streamTargets(group).count() >= groups.computeCopyCount(group);
  }

  private List<QueueMember> listForeignHolders(int partition) {
    return membership.listHolders(partition).stream()
        .filter(holder -> holder.group() != membership.getGroup(partition))
        .toList();
  }

  private List<QueueMember> selectVoters() {
    return groups.selectVoters(membership.members(), isReady);
  }

  private Stream<QueueMember> streamSurplusVoters() {
    List<QueueMember> selected = selectVoters();
    return membership.listVoters().stream().filter(voter -> !selected.contains(voter));
  }

  /** Returns the members of {@code group} that may be given a log or a vote. */
  Stream<QueueMember> streamTargets(int group) {
    return membership.members().stream()
        .filter(member -> member.group() == group && isTarget(member));
  }

  private boolean isTarget(QueueMember member) {
    return member.state() == QueueMember.State.ACTIVE && isReady.test(member);
  }

  private int countLogs(int group) {
    return Collections.frequency(membership.logGroups(), group);
  }

  private Stream<Integer> streamPartitions() {
    return IntStream.range(0, membership.ensembles().size()).boxed();
  }
}
