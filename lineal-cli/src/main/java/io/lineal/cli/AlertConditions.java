package io.lineal.cli;

import io.lineal.config.Units;
import io.lineal.core.ReplicaStatus;
import io.lineal.protocol.SiteNames;
import io.lineal.status.MonitoringStatus;
import io.lineal.status.MonitoringStatus.Failover;
import io.lineal.status.MonitoringStatus.Verification;
import io.lineal.status.NodeStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the problems of one site that an alert names although all its nodes and links are up. The
 * thresholds are those of the alert rules and of the status page.
 *
 * @param siteNames of the cluster, by ID
 */
record AlertConditions(
    String site, List<String> siteNames, Collection<NodeStatus> statuses, long nowMillis) {
  private static final long MAX_LAG_MILLIS = 10_000;
  private static final long MIN_FREE_QUEUE_BYTES = 2 * Units.GIB;
  private static final long MIN_CERTIFICATE_MILLIS = Duration.ofDays(30).toMillis();
  private static final long MAX_VERIFICATION_AGE_MILLIS = Duration.ofDays(1).toMillis();
  private static final int MAX_FAILOVER_COUNT = 3;

  List<String> listProblems() {
    return Stream.of(
            findLagProblems(),
            findQueueProblems(),
            findFailoverProblems(),
            findCertificateProblems(),
            findVerificationProblems())
        .flatMap(Function.identity())
        .distinct()
        .toList();
  }

  private Stream<String> findLagProblems() {
    return statuses.stream()
        .flatMap(NodeStatus::streamReplicas)
        .filter(ReplicaStatus::leader)
        .flatMap(leader -> leader.sites().stream())
        .filter(lag -> lag.reachable() && lag.lagMillis() > MAX_LAG_MILLIS)
        .map(lag -> site + " is over 10 s behind " + SiteNames.getName(siteNames, lag.site()));
  }

  private Stream<String> findQueueProblems() {
    return statuses.stream()
        .flatMap(status -> status.queueNodes().stream())
        .filter(
            node -> node.journal() != null && node.journal().diskFreeBytes() < MIN_FREE_QUEUE_BYTES)
        .map(node -> node.node() + " has under 2 GiB of free disk");
  }

  private Stream<String> findFailoverProblems() {
    return streamMonitoring()
        .flatMap(monitoring -> monitoring.recentFailovers().stream())
        .collect(Collectors.groupingBy(Failover::partition, Collectors.counting()))
        .values()
        .stream()
        .filter(count -> count > MAX_FAILOVER_COUNT)
        .map(_ -> "a partition of " + site + " failed over more than three times in ten minutes");
  }

  private Stream<String> findCertificateProblems() {
    return statuses.stream()
        .filter(
            status ->
                status.monitoring() != null
                    && status.monitoring().certificateExpiryMillis() != null
                    && status.monitoring().certificateExpiryMillis() - nowMillis
                        < MIN_CERTIFICATE_MILLIS)
        .map(status -> "the certificate of " + status.node() + " expires within 30 days");
  }

  private Stream<String> findVerificationProblems() {
    return streamMonitoring()
        .flatMap(monitoring -> monitoring.verifications().stream())
        .collect(
            Collectors.toMap(
                Verification::partition,
                Function.identity(),
                BinaryOperator.maxBy(Comparator.comparingLong(Verification::timeMillis))))
        .values()
        .stream()
        .flatMap(this::describeVerification);
  }

  private Stream<String> describeVerification(Verification result) {
    if (result.differingKeyCount() > 0) {
      return Stream.of("verify found replicas that differ");
    }
    if (result.periodic() && nowMillis - result.timeMillis() > MAX_VERIFICATION_AGE_MILLIS) {
      return Stream.of("verify has not compared a partition for over a day");
    }
    return result.periodic() && !result.complete()
        ? Stream.of("the last verify missed a replica")
        : Stream.empty();
  }

  private Stream<MonitoringStatus> streamMonitoring() {
    return statuses.stream().flatMap(status -> Stream.ofNullable(status.monitoring()));
  }
}
