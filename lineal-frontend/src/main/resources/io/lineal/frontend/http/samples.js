// @ts-check
// Turns the nodes' counters into the values of the charts.
// An unknown number is NaN, so that every sum that includes it is unknown too.

/**
 * @typedef {import("./status.js").Cluster} Cluster
 * @typedef {import("./status.js").Histogram} Histogram
 * @typedef {import("./status.js").StorageNode} StorageNode
 * @typedef {{pid: number, running_replica_count: number, leader_count: number, request_count: number,
 *   commit_count: number, failure_count: number, max_lag_millis: number, latencies: Histogram[]}} Counters
 * @typedef {Counters & {timeMillis: number}} Reading
 * @typedef {{time_millis: number, nodes: {node: string, interval_millis?: number,
 *   samples?: {age_millis: number, counters: Counters}[]}[]}} History
 * @typedef {{requests: number, commits: number, failures: number}} Rates
 * @typedef {keyof Rates | "read" | "write" | "lag"} Metric
 * @typedef {{timeMillis: number, siteIds: string, readings: Map<string, Reading>,
 *   sites: Record<Metric, number>[]}} Sample a node that did not answer has no reading
 */

const HISTORY_MILLIS = 5 * 60 * 1000;
// Nodes time one request in 61, so one poll has too few samples for a percentile.
const LATENCY_WINDOW_MILLIS = 30_000;
const PERCENTILE = 0.99;
/** @type {Metric[]} */
export const METRICS = ["requests", "commits", "failures", "read", "write", "lag"];

/** @type {Sample[]} */
let samples = [];

/** @type {() => Sample[]} */
export const getSamples = () => samples;
/** @type {(values: number[]) => number} */
export const sumValues = (values) => values.reduce((total, value) => total + value, 0);

/** @type {(node: StorageNode) => Counters} */
function summarizeNode({ pid = NaN, replicas = [], latencies = [], monitoring }) {
  const leaders = replicas.filter((replica) => replica.leader);
  return {
    pid,
    running_replica_count: replicas.filter((replica) => replica.store).length,
    leader_count: leaders.length,
    request_count: sumValues(replicas.map((replica) => replica.counters.requests)),
    commit_count: sumValues(replicas.map((replica) => replica.counters.commits)),
    failure_count: monitoring ? sumValues(Object.values(monitoring.failed_requests)) : NaN,
    max_lag_millis: Math.max(0, ...leaders.flatMap((leader) => leader.sites).map((lag) => lag.lag_millis)),
    latencies,
  };
}

/**
 * Returns a node's rates between the last two samples. After a restart or a change of its replicas, it has none.
 * @type {(nodeName: string) => Rates}
 */
export function computeRates(nodeName) {
  const [before, now] = [-2, -1].map((index) => samples.at(index)?.readings.get(nodeName));
  /** @type {(name: "request_count" | "commit_count" | "failure_count") => number} */
  const computeRate = (name) => {
    if (!before || !now || before.pid !== now.pid || before.running_replica_count !== now.running_replica_count) {
      return NaN;
    }
    const seconds = (now.timeMillis - before.timeMillis) / 1000;
    return seconds > 0 && now[name] >= before[name] ? (now[name] - before[name]) / seconds : NaN;
  };
  return {
    requests: computeRate("request_count"),
    commits: computeRate("commit_count"),
    failures: computeRate("failure_count"),
  };
}

/**
 * Returns the latencies of the last LATENCY_WINDOW_MILLIS, as far as they are from one process.
 * @type {(nodeName: string, operation: string) => Histogram[]}
 */
function computeRecentLatencies(nodeName, operation) {
  const newest = samples[samples.length - 1].readings.get(nodeName);
  const oldest = samples
    .map((sample) => sample.readings.get(nodeName))
    .find((other) => newest && other?.pid === newest.pid && newest.timeMillis - other.timeMillis <= LATENCY_WINDOW_MILLIS);
  const [before, now] = [oldest, newest].map((reading) =>
    reading?.latencies.find((histogram) => histogram.operation === operation),
  );
  if (!before || !now || now.count <= before.count) {
    return [];
  }
  const buckets = now.buckets.map((bucket, index) => ({ ...bucket, count: bucket.count - before.buckets[index].count }));
  return [{ operation, count: now.count - before.count, buckets }];
}

/**
 * Returns the upper bound of the bucket that holds the percentile, or NaN without samples.
 * @type {(nodeNames: string[], operation: string) => number}
 */
function computePercentile(nodeNames, operation) {
  const histograms = nodeNames.flatMap((name) => computeRecentLatencies(name, operation));
  const rank = PERCENTILE * sumValues(histograms.map((histogram) => histogram.count));
  const bounds = histograms[0]?.buckets.map((bucket) => bucket.max_millis) ?? [NaN];
  /** @type {(index: number) => number} */
  const countSamples = (index) => sumValues(histograms.map((histogram) => histogram.buckets[index].count));
  return bounds.find((_, index) => countSamples(index) >= rank) ?? Math.max(...bounds);
}

/** @type {(cluster: Cluster, site: string, readings: Map<string, Reading>) => Record<Metric, number>} */
function computeSiteValues(cluster, site, readings) {
  const names = cluster.nodes.filter((node) => node.site === site).map((node) => node.node);
  const known = names.flatMap((name) => readings.get(name) ?? []);
  const hasAllLeaders = sumValues(known.map((reading) => reading.leader_count)) >= cluster.partition_count;
  // Once its partitions have other leaders, a dead node's rates no longer count.
  const rates = names.filter((name) => readings.has(name) || !hasAllLeaders).map(computeRates);
  return {
    requests: sumValues(rates.map((rate) => rate.requests)),
    commits: sumValues(rates.map((rate) => rate.commits)),
    failures: sumValues(rates.map((rate) => rate.failures)),
    read: computePercentile(names, "read"),
    write: computePercentile(names, "write"),
    lag: hasAllLeaders ? Math.max(...known.map((reading) => reading.max_lag_millis)) : NaN,
  };
}

/** @type {(cluster: Cluster, timeMillis: number, readings: Map<string, Reading>) => void} */
function addReadings(cluster, timeMillis, readings) {
  const siteIds = cluster.site_ids.join();
  samples = samples.filter((sample) => sample.siteIds === siteIds && timeMillis - sample.timeMillis <= HISTORY_MILLIS);
  /** @type {Sample} */
  const sample = { timeMillis, siteIds, readings, sites: [] };
  samples.push(sample);
  sample.sites = cluster.sites.map((site) => computeSiteValues(cluster, site, readings));
}

/** @type {(cluster: Cluster) => void} */
export function addSample(cluster) {
  const timeMillis = cluster.time_millis;
  const answers = cluster.nodes.filter((node) => !node.error);
  addReadings(cluster, timeMillis, new Map(answers.map((node) => [node.node, { ...summarizeNode(node), timeMillis }])));
}

/**
 * Adds the samples that the nodes took before `cluster`. Each node samples at times of its own, so they are
 * grouped by the number of intervals before its last sample.
 * @type {(cluster: Cluster, history: History) => void}
 */
export function addHistory(cluster, history) {
  const intervalMillis = history.nodes.find((node) => node.interval_millis)?.interval_millis ?? HISTORY_MILLIS;
  const groups = Array.from({ length: HISTORY_MILLIS / intervalMillis }, () => new Map());
  for (const { node, samples: nodeSamples = [] } of history.nodes) {
    // A sample that is too close to `cluster` would give an imprecise rate.
    const earlier = nodeSamples.filter((sample) => history.time_millis - sample.age_millis < cluster.time_millis - 1000);
    for (const { age_millis, counters } of earlier) {
      const index = Math.round((age_millis - earlier[0].age_millis) / intervalMillis);
      groups[index]?.set(node, { ...counters, timeMillis: history.time_millis - age_millis });
    }
  }
  for (let index = groups.findLastIndex((group) => group.size > 0); index >= 0; index--) {
    addReadings(cluster, cluster.time_millis - (index + 0.5) * intervalMillis, groups[index]);
  }
}
