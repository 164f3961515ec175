package io.lineal.core;

import io.lineal.core.format.SequenceVector;
import io.lineal.core.health.ReplicaHealth;
import io.lineal.core.partition.Partition;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.replication.IncarnationGuard;
import io.lineal.core.role.Eligibility;
import io.lineal.core.role.Leader;
import io.lineal.core.role.Role;
import io.lineal.core.role.RoleContext;
import io.lineal.core.role.Standby;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds the {@link ReplicaStatus} of a {@link PartitionReplica}. */
final class ReplicaReporter {
  private final ReplicaRuntime runtime;
  private final Partition partition;
  private final ReplicaHealth health;
  private final Eligibility eligibility;
  private final IncarnationGuard incarnationGuard;

  ReplicaReporter(ReplicaRuntime runtime, RoleContext context, IncarnationGuard incarnationGuard) {
    this.runtime = runtime;
    this.partition = context.partition();
    this.health = context.health();
    this.eligibility = context.eligibility();
    this.incarnationGuard = incarnationGuard;
  }

  ReplicaStatus createStatus(Role role, boolean isReadable, boolean isHealthy) {
    SiteCondition condition = getCondition(role);
    Leader leader = role instanceof Leader current ? current : null;
    return new ReplicaStatus(
        runtime.settings().partition(),
        leader != null,
        eligibility.getEpoch(),
        isReadable,
        isHealthy,
        partition.state().getPosition(),
        partition.checkpointer().getCheckpoint().position(),
        listSequences(partition.state().getProgress().cursor()),
        listSequences(partition.state().getPurge().latest().horizon()),
        leader == null ? 0 : leader.getReplication().getLogBytes(),
        leader == null ? 0 : leader.getStandbys().countSynchronized(),
        leader == null ? List.of() : leader.getReplication().getLags(),
        runtime.metrics().getCounters(),
        describeProblems(role, condition),
        condition,
        leader == null ? List.of() : leader.getSiteLifecycle().describePrefixes());
  }

  private List<Long> listSequences(SequenceVector vector) {
    return IntStream.range(0, partition.state().getMembership().members().size())
        .mapToObj(vector::get)
        .toList();
  }

  private String describeProblems(Role role, SiteCondition condition) {
    String roleProblem =
        condition.state() == SiteCondition.State.UNCONFIRMED
                || (role instanceof Leader
                    && (!partition.state().isServing() || partition.state().isRestoring()))
            ? condition.describeProblem()
            : eligibility.getProblem();
    return Stream.of(
            health.getImpairment().getDescription(),
            health.getColdStart().describeProblem(),
            roleProblem.isEmpty() ? incarnationGuard.describeProblem() : roleProblem,
            partition.repairer().describeProblem())
        .filter(problem -> !problem.isEmpty())
        .collect(Collectors.joining("; "));
  }

  private SiteCondition getCondition(Role role) {
    SiteCondition condition = getRoleCondition(role);
    return eligibility.hasCurrentMembership(role)
            && condition.describeProblem().isEmpty()
            && !incarnationGuard.isConfirmed()
        ? condition
            .withState(SiteCondition.State.UNCONFIRMED)
            .withProgress(0, incarnationGuard.listAwaitedSites())
        : condition;
  }

  private SiteCondition getRoleCondition(Role role) {
    if (role instanceof Leader leader) {
      return leader.getSiteLifecycle().getCondition();
    }
    SiteCondition condition =
        SiteCondition.describe(partition.state().getMembership(), runtime.getSite());
    return role instanceof Standby standby && standby.isLost()
        ? condition.withState(SiteCondition.State.LOST)
        : condition;
  }
}
