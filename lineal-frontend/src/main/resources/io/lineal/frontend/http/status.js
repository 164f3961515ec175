// @ts-check
// Text from the cluster or the user is only ever assigned to textContent, so it stays text.
// An unknown number is NaN, so that every sum that includes it is unknown too.

import { drawChart, formatNumber, getSiteColor } from "./charts.js";
import { findProblems } from "./problems.js";

/**
 * @typedef {{site: number, reachable: boolean, lag_messages: number, lag_millis: number,
 *   copy_progress: number}} SiteLag
 * @typedef {{partition: number, leader: boolean, healthy: boolean, problem: string, log_bytes: number,
 *   synchronized_standby_count: number, sites: SiteLag[], site_condition: {state: string},
 *   counters: {requests: number, commits: number}}} Replica
 * @typedef {{operation: string, count: number,
 *   buckets: {max_millis: number, count: number}[]}} Histogram
 * @typedef {{node: string, ready: boolean,
 *   journal: {size_bytes: number, disk_free_bytes: number} | null}} QueueNode
 * @typedef {{node: string, site: string, error?: string, pid?: number, ready?: boolean, replicas?: Replica[],
 *   latencies?: Histogram[], queue_nodes?: QueueNode[]}} StorageNode
 * @typedef {{name: string, time_millis: number, partition_count: number, sites: string[], site_ids: number[],
 *   replica_count: number, nodes: StorageNode[]}} Cluster
 * @typedef {{node: string, site: string, error?: string, version: number, present: boolean,
 *   master_site: string}} ReplicaVersion
 * @typedef {{requests: number, commits: number}} Rates
 * @typedef {"requests" | "commits" | "read" | "write" | "lag"} Metric
 * @typedef {{timeMillis: number, siteIds: string, nodes: StorageNode[], sites: Record<Metric, number>[]}} Sample
 * @typedef {string | {problem: string}} Cell
 */

const POLL_INTERVAL_MILLIS = 2000;
const FETCH_TIMEOUT_MILLIS = 5000;
const HISTORY_MILLIS = 5 * 60 * 1000;
// Nodes time one request in 61, so one poll has too few samples for a percentile.
const LATENCY_POLL_COUNT = 15;
const MAX_NAMED_PROBLEM_COUNT = 8;
/** @type {Metric[]} */
const METRICS = ["requests", "commits", "read", "write", "lag"];
const PERCENTILE = 0.99;

/** @type {Sample[]} */
let samples = [];
/** @type {Cluster | undefined} */
let previousCluster;

/** @type {(id: string) => HTMLElement} */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
/** @type {(bytes: number) => string} */
const formatMebibytes = (bytes) => formatNumber(bytes / 2 ** 20);
/** @type {(values: number[]) => number} */
const sumValues = (values) => values.reduce((total, value) => total + value, 0);
/** @type {(node: StorageNode) => Replica[]} */
const getLeaders = (node) => (node.replicas ?? []).filter((replica) => replica.leader);
/** @type {(cluster: Cluster, site: string) => StorageNode[]} */
const getSiteNodes = (cluster, site) => cluster.nodes.filter((node) => node.site === site);
/** @type {(cluster: Cluster, site: string) => SiteLag[]} */
const getLags = (cluster, site) =>
  getSiteNodes(cluster, site).flatMap(getLeaders).flatMap((replica) => replica.sites);
/** @type {(cluster: Cluster, site: string) => boolean} */
const hasAllLeaders = (cluster, site) => getSiteNodes(cluster, site).flatMap(getLeaders).length >= cluster.partition_count;
/** @type {(node: StorageNode) => StorageNode | undefined} */
const findPreviousNode = (node) => previousCluster?.nodes.find((other) => other.node === node.node);

/** @type {(path: string) => Promise<any>} */
async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MILLIS) });
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.detail, { cause: response.status });
  }
  return body;
}

/** @type {(element: HTMLElement, cell: Cell) => HTMLElement} */
function setText(element, cell) {
  const text = typeof cell === "string" ? cell : cell.problem;
  if (element.textContent !== text) {
    element.textContent = text; // Even the same text would clear the user's selection.
  }
  element.classList.toggle("problem", typeof cell !== "string");
  return element;
}

/** @type {(parent: HTMLElement, tagName: string, count: number) => HTMLElement[]} */
function resizeChildren(parent, tagName, count) {
  [...parent.children].slice(count).forEach((child) => child.remove());
  while (parent.children.length < count) {
    parent.append(document.createElement(tagName));
  }
  return /** @type {HTMLElement[]} */ ([...parent.children]);
}

/** @type {(id: string, headings: string[], rows: Cell[][]) => void} */
function renderTable(id, headings, rows) {
  resizeChildren(getElement(id), "tr", 1 + rows.length).forEach((row, index) => {
    const cells = index ? rows[index - 1] : headings;
    resizeChildren(row, index ? "td" : "th", cells.length).forEach((element, column) => setText(element, cells[column]));
  });
}

/**
 * Returns the rates since the previous poll. A node that was down or has restarted has none.
 * @type {(node: StorageNode, cluster: Cluster) => Rates}
 */
function computeRates(node, cluster) {
  const before = findPreviousNode(node)?.replicas;
  const seconds = (cluster.time_millis - (previousCluster?.time_millis ?? 0)) / 1000;
  /** @type {(name: keyof Rates) => number} */
  const computeRate = (name) => {
    if (!before || !node.replicas || seconds <= 0) {
      return NaN;
    }
    const [oldTotal, newTotal] = [before, node.replicas].map((replicas) =>
      sumValues(replicas.map((replica) => replica.counters[name])),
    );
    return newTotal < oldTotal ? NaN : Math.round((newTotal - oldTotal) / seconds);
  };
  return { requests: computeRate("requests"), commits: computeRate("commits") };
}

/**
 * Returns the samples of the last LATENCY_POLL_COUNT polls, as far as they are from one process.
 * @type {(node: StorageNode, operation: string) => Histogram[]}
 */
function computeNewSamples(node, operation) {
  const oldest = samples
    .slice(-LATENCY_POLL_COUNT)
    .flatMap((sample) => sample.nodes)
    .find((other) => other.node === node.node && other.pid === node.pid);
  const [before, now] = [oldest, node].map((state) =>
    state?.latencies?.find((histogram) => histogram.operation === operation),
  );
  if (!before || !now || now.count <= before.count) {
    return [];
  }
  const buckets = now.buckets.map((bucket, index) => ({ ...bucket, count: bucket.count - before.buckets[index].count }));
  return [{ operation, count: now.count - before.count, buckets }];
}

/**
 * Returns the upper bound of the bucket that holds the percentile, or NaN without samples.
 * @type {(nodes: StorageNode[], operation: string) => number}
 */
function computePercentile(nodes, operation) {
  const histograms = nodes.flatMap((node) => computeNewSamples(node, operation));
  const rank = PERCENTILE * sumValues(histograms.map((histogram) => histogram.count));
  const bounds = histograms[0]?.buckets.map((bucket) => bucket.max_millis) ?? [NaN];
  /** @type {(index: number) => number} */
  const countSamples = (index) => sumValues(histograms.map((histogram) => histogram.buckets[index].count));
  return bounds.find((_, index) => countSamples(index) >= rank) ?? Math.max(...bounds);
}

/** @type {(cluster: Cluster) => void} */
function addSample(cluster) {
  const sites = cluster.sites.map((site) => {
    const nodes = getSiteNodes(cluster, site);
    // Once its partitions have other leaders, a dead node's rates no longer count.
    const rates = nodes.filter((node) => !node.error || !hasAllLeaders(cluster, site)).map((node) => computeRates(node, cluster));
    return {
      requests: sumValues(rates.map((rate) => rate.requests)),
      commits: sumValues(rates.map((rate) => rate.commits)),
      read: computePercentile(nodes, "read"),
      write: computePercentile(nodes, "write"),
      lag: hasAllLeaders(cluster, site) ? Math.max(0, ...getLags(cluster, site).map((lag) => lag.lag_millis)) : NaN,
    };
  });
  const siteIds = cluster.site_ids.join();
  samples = samples.filter(
    (sample) => sample.siteIds === siteIds && cluster.time_millis - sample.timeMillis <= HISTORY_MILLIS,
  );
  samples.push({ timeMillis: cluster.time_millis, siteIds, nodes: cluster.nodes, sites });
}

/** @type {(metric: Metric) => void} */
function renderChart(metric) {
  const points = samples.map(({ timeMillis, sites }) => ({ timeMillis, values: sites.map((site) => site[metric]) }));
  drawChart(getElement(metric), points);
  renderSiteList(`${metric}-values`, points[points.length - 1].values.map(formatNumber));
}

/** @type {(id: string, texts: string[]) => void} */
function renderSiteList(id, texts) {
  resizeChildren(getElement(id), "li", texts.length).forEach((item, site) =>
    setText(item, texts[site]).style.setProperty("--series", getSiteColor(site, texts.length)),
  );
}

/** @type {(lags: SiteLag[]) => Cell} */
function describeLag(lags) {
  if (lags.length === 0) {
    return { problem: "unknown" };
  }
  const millis = formatNumber(Math.max(...lags.map((lag) => lag.lag_millis)));
  if (!lags.every((lag) => lag.reachable)) {
    return { problem: `unreachable, ${millis} ms, messages unknown` };
  }
  const text = `${millis} ms, ${formatNumber(sumValues(lags.map((lag) => lag.lag_messages)))} messages`;
  const copies = lags.map((lag) => lag.copy_progress).filter((progress) => progress >= 0);
  if (copies.length > 0) {
    return { problem: `${text}, copy at ${formatNumber(100 * Math.min(...copies))}%` };
  }
  return text;
}

/** @type {(cluster: Cluster) => void} */
function renderLagMatrix(cluster) {
  const rows = cluster.sites.map((site) => [
    site,
    ...cluster.sites.map((name, index) =>
      name === site ? "" : describeLag(getLags(cluster, site).filter((lag) => lag.site === cluster.site_ids[index])),
    ),
  ]);
  renderTable("lag-matrix", ["Site", ...cluster.sites.map((name) => `Behind ${name}`)], rows);
}

/** @type {(node: StorageNode) => Cell} */
function describeState(node) {
  const problem = node.error ?? node.replicas?.find((replica) => replica.problem)?.problem;
  if (problem) {
    return { problem: node.error ? `unreachable: ${problem}` : problem };
  }
  const state = getLeaders(node).map((leader) => leader.site_condition.state).find((name) => name !== "SERVING");
  if (state) {
    return { problem: state.toLowerCase() };
  }
  return node.ready ? "ready" : { problem: "not ready" };
}

/** @type {(cluster: Cluster) => void} */
function renderNodes(cluster) {
  const rows = cluster.nodes.map((node) => {
    if (node.error) {
      return [node.site, node.node, describeState(node), ...Array(5).fill("unknown")];
    }
    const leaders = getLeaders(node);
    const rates = computeRates(node, cluster);
    const unprotected = leaders.filter((replica) => replica.synchronized_standby_count === 0);
    return [
      node.site,
      node.node,
      describeState(node),
      leaders.map((replica) => replica.partition).join(", "),
      { problem: unprotected.map((replica) => replica.partition).join(", ") },
      formatNumber(rates.requests),
      formatNumber(rates.commits),
      formatMebibytes(sumValues(leaders.map((replica) => replica.log_bytes))),
    ];
  });
  const headings = ["Site", "Node", "State", "Leads", "Without standby", "Requests/s", "Commits/s", "Log MiB"];
  renderTable("nodes", headings, rows);
}

/** @type {(node: QueueNode) => Cell[]} */
function describeQueueNode({ node, ready, journal }) {
  if (!journal) {
    return [node, { problem: "unreachable" }, "", ""];
  }
  const state = ready ? "ready" : { problem: "not ready" };
  return [node, state, formatMebibytes(journal.size_bytes), formatMebibytes(journal.disk_free_bytes)];
}

/** @type {(cluster: Cluster) => void} */
function renderQueueNodes(cluster) {
  const rows = cluster.sites.flatMap((site) => {
    const observer = getSiteNodes(cluster, site).find((node) => node.queue_nodes?.length);
    const unknownRow = [site, "all", { problem: "unknown: no storage node reports them" }, "", ""];
    return observer?.queue_nodes?.map((node) => [site, ...describeQueueNode(node)]) ?? [unknownRow];
  });
  renderTable("queue-nodes", ["Site", "Node", "State", "Journal MiB", "Free disk MiB"], rows);
}

/** @type {(cluster: Cluster) => void} */
function renderSummary(cluster) {
  const problems = findProblems(cluster);
  const omittedCount = problems.splice(MAX_NAMED_PROBLEM_COUNT).length;
  setText(
    getElement("summary"),
    problems.length > 0
      ? { problem: problems.join("; ") + (omittedCount ? `; and ${omittedCount} more` : "") }
      : `All ${cluster.nodes.length} storage nodes ready, ${cluster.partition_count} partitions`,
  );
  setText(getElement("cluster-name"), cluster.name);
}

/** @type {(error: Error) => void} */
function renderFailure(error) {
  const cause = error.cause === 401 ? "The token is no longer valid" : `This node does not answer (${error.message})`;
  setText(getElement("summary"), { problem: `${cause}, so the cluster's state is unknown` });
  ["lag-matrix", "nodes", "queue-nodes", ...METRICS.map((metric) => `${metric}-values`)].forEach((id) =>
    getElement(id).replaceChildren(),
  );
  document.body.classList.add("stale");
}

/** @type {() => Promise<void>} */
async function pollCluster() {
  try {
    /** @type {Cluster} */
    const cluster = await fetchJson("v1/cluster");
    addSample(cluster);
    [renderSummary, renderLagMatrix, renderNodes, renderQueueNodes].forEach((render) => render(cluster));
    renderSiteList("legend", cluster.sites);
    METRICS.forEach(renderChart);
    document.body.classList.remove("stale");
    previousCluster = cluster;
  } catch (error) {
    renderFailure(/** @type {Error} */ (error));
  }
  setTimeout(pollCluster, POLL_INTERVAL_MILLIS);
}

/** @type {(replica: ReplicaVersion) => Cell[]} */
function describeReplica(replica) {
  const state = replica.error
    ? [{ problem: replica.error }, "", ""]
    : [String(replica.version), replica.present ? "present" : "absent", replica.master_site];
  return [replica.site, replica.node, ...state];
}

/** @type {(replicas: ReplicaVersion[], version?: number, masterSite?: string) => string} */
function describeLookup(replicas, version, masterSite) {
  const answers = replicas.filter((replica) => !replica.error);
  const newest = answers.find((replica) => replica.version === version);
  if (!newest) {
    return "no replica answered";
  }
  const absence = version === 0 ? "missing" : "deleted or expired";
  const caveat = answers.some((replica) => replica.site === masterSite) ? "" : " (the master is silent, and may have a later version)";
  return `version ${version}, master ${masterSite}, ${newest.present ? "present" : absence}${caveat}`;
}

/** @type {(event: Event) => Promise<void>} */
async function locateKey(event) {
  event.preventDefault();
  const key = /** @type {HTMLInputElement} */ (getElement("key")).value;
  try {
    const found = await fetchJson(`v1/locate/${encodeURIComponent(key)}`);
    const outcome = describeLookup(found.replicas, found.version, found.master_site);
    setText(getElement("location"), `${found.key}: ${outcome}, slot ${found.slot}, partition ${found.partition}`);
    renderTable("replicas", ["Site", "Node", "Version", "Record", "Master"], found.replicas.map(describeReplica));
  } catch (error) {
    setText(getElement("location"), { problem: String(error) });
    getElement("replicas").replaceChildren();
  }
}

getElement("lookup").addEventListener("submit", locateKey);
await pollCluster();
