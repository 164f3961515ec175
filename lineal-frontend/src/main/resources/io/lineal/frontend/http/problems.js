// @ts-check
// Finds the problems that the headline names. The thresholds are those of the alert rules.

/**
 * @typedef {import("./status.js").Cluster} Cluster
 * @typedef {import("./status.js").StorageNode} StorageNode
 */

const MAX_LAG_MILLIS = 10_000;
const MIN_FREE_QUEUE_BYTES = 2 * 2 ** 30;
const DAY_MILLIS = 24 * 3600 * 1000;
const MIN_CERTIFICATE_DAYS = 30;
const MAX_FAILOVER_COUNT = 3;

/** @type {(node: StorageNode) => string[]} */
function findNodeProblems(node) {
  if (node.error) {
    return [`${node.node} is unreachable`];
  }
  if (!node.ready) {
    return [`${node.node} is not ready`];
  }
  return node.replicas?.some((replica) => !replica.healthy) ? [`${node.node} has an impaired replica`] : [];
}

/** @type {(nodes: StorageNode[]) => string[]} */
function findQueueProblems(nodes) {
  return nodes
    .flatMap((node) => node.queue_nodes ?? [])
    .flatMap(({ node, ready, journal }) => {
      if (!ready || !journal) {
        return [`${node} is ${journal ? "not ready" : "unreachable"}`];
      }
      return journal.disk_free_bytes < MIN_FREE_QUEUE_BYTES ? [`${node} has under 2 GiB of free disk`] : [];
    });
}

/** @type {(cluster: Cluster, site: string, nodes: StorageNode[]) => string[]} */
function findPartitionProblems(cluster, site, nodes) {
  const leaders = nodes.flatMap((node) => node.replicas ?? []).filter((replica) => replica.leader);
  const problems = [];
  if (new Set(leaders.map((leader) => leader.partition)).size < cluster.partition_count) {
    problems.push(`${site} has a partition without a known leader`);
  }
  const standbyCount = Math.min(cluster.replica_count, nodes.length) - 1;
  for (const leader of leaders) {
    if (leader.synchronized_standby_count < standbyCount) {
      problems.push(`${site} lacks a standby`);
    }
    if (leader.site_condition.state !== "SERVING") {
      problems.push(`${site} is ${leader.site_condition.state.toLowerCase()}`);
    }
    for (const lag of leader.sites) {
      const origin = cluster.sites[cluster.site_ids.indexOf(lag.site)] ?? `site ${lag.site}`;
      if (!lag.reachable) {
        problems.push(`${site} does not reach ${origin}`);
      } else if (lag.lag_millis > MAX_LAG_MILLIS) {
        problems.push(`${site} is over 10 s behind ${origin}`);
      }
    }
  }
  return problems;
}

/** @type {(site: string, nodes: StorageNode[]) => string[]} */
function findFailoverProblems(site, nodes) {
  const failovers = nodes.flatMap((node) => node.monitoring?.recent_failovers ?? []);
  const isFrequent = [...Map.groupBy(failovers, (failover) => failover.partition).values()].some(
    (group) => group.length > MAX_FAILOVER_COUNT,
  );
  return isFrequent ? [`a partition of ${site} failed over more than three times in ten minutes`] : [];
}

/** @type {(cluster: Cluster) => string[]} */
function findCertificateProblems(cluster) {
  const deadlineMillis = cluster.time_millis + MIN_CERTIFICATE_DAYS * DAY_MILLIS;
  const names = cluster.nodes
    .filter((node) => (node.monitoring?.certificate_expiry_millis ?? Infinity) < deadlineMillis)
    .map((node) => node.node);
  const others = names.length > 1 ? `, like ${names.length - 1} more` : "";
  return names.length > 0 ? [`the certificate of ${names[0]} expires within ${MIN_CERTIFICATE_DAYS} days${others}`] : [];
}

/** @type {(cluster: Cluster) => string[]} */
function findVerificationProblems(cluster) {
  const results = cluster.nodes
    .flatMap((node) => node.monitoring?.verifications ?? [])
    .sort((first, second) => first.time_millis - second.time_millis);
  const newest = [...new Map(results.map((result) => [result.partition, result])).values()];
  const differingKeyCount = newest.reduce((total, result) => total + result.differing_key_count, 0);
  const periodic = newest.filter((result) => result.periodic);
  const problems = [];
  if (differingKeyCount > 0) {
    problems.push(`verify found replicas that differ in ${differingKeyCount} ${differingKeyCount === 1 ? "key" : "keys"}`);
  }
  if (periodic.some((result) => cluster.time_millis - result.time_millis > DAY_MILLIS)) {
    problems.push("verify has not compared a partition for over a day");
  } else if (periodic.some((result) => !result.complete)) {
    problems.push("the last verify missed a replica");
  }
  return problems;
}

/** @type {(cluster: Cluster) => string[]} */
export function findProblems(cluster) {
  const problems = cluster.sites.flatMap((site) => {
    const nodes = cluster.nodes.filter((node) => node.site === site);
    return nodes.every((node) => node.error)
      ? [`no node of ${site} answers`]
      : [
          ...nodes.flatMap(findNodeProblems),
          ...findQueueProblems(nodes),
          ...findPartitionProblems(cluster, site, nodes),
          ...findFailoverProblems(site, nodes),
        ];
  });
  return [...new Set([...findVerificationProblems(cluster), ...findCertificateProblems(cluster), ...problems])];
}
