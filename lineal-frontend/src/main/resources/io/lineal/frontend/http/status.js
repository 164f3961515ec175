// @ts-check
// Polls the cluster, and renders the headline, the charts, the tables and the key lookup.

import { drawChart, formatNumber, getSiteColor } from "./charts.js";
import { showDiagnosis } from "./diagnosis.js";
import { fetchJson, getElement, renderTable, resizeChildren, setText } from "./page.js";
import { findProblems } from "./problems.js";
import { METRICS, addHistory, addSample, computeRates, getSamples, sumValues } from "./samples.js";

/**
 * @typedef {{site: number, reachable: boolean, lag_messages: number, lag_millis: number,
 *   copy_progress: number}} SiteLag
 * @typedef {{partition: number, leader: boolean, healthy: boolean, problem: string, log_bytes: number,
 *   synchronized_standby_count: number, sites: SiteLag[], site_condition: {state: string},
 *   store: object | null, counters: {requests: number, commits: number}}} Replica
 * @typedef {{operation: string, count: number,
 *   buckets: {max_millis: number, count: number}[]}} Histogram
 * @typedef {{node: string, ready: boolean,
 *   journal: {size_bytes: number, disk_free_bytes: number} | null}} QueueNode
 * @typedef {{partition: number, time_millis: number, differing_key_count: number, complete: boolean,
 *   periodic: boolean}} Verification
 * @typedef {{failed_requests: Record<string, number>, recent_failovers: {partition: number}[],
 *   verifications: Verification[], certificate_expiry_millis: number | null}} Monitoring
 * @typedef {{node: string, site: string, error?: string, pid?: number, ready?: boolean, replicas?: Replica[],
 *   latencies?: Histogram[], queue_nodes?: QueueNode[], monitoring?: Monitoring}} StorageNode
 * @typedef {{name: string, time_millis: number, partition_count: number, sites: string[], site_ids: number[],
 *   replica_count: number, nodes: StorageNode[]}} Cluster
 * @typedef {{node: string, site: string, error?: string, version: number, present: boolean,
 *   master_site: string}} ReplicaVersion
 * @typedef {import("./samples.js").Metric} Metric
 * @typedef {import("./page.js").Cell} Cell
 */

const POLL_INTERVAL_MILLIS = 2000;
const MAX_NAMED_PROBLEM_COUNT = 8;

/** @type {(bytes: number) => string} */
const formatMebibytes = (bytes) => formatNumber(bytes / 2 ** 20);
/** @type {(node: StorageNode) => Replica[]} */
const getLeaders = (node) => (node.replicas ?? []).filter((replica) => replica.leader);
/** @type {(cluster: Cluster, site: string) => StorageNode[]} */
const getSiteNodes = (cluster, site) => cluster.nodes.filter((node) => node.site === site);
/** @type {(cluster: Cluster, site: string) => SiteLag[]} */
const getLags = (cluster, site) =>
  getSiteNodes(cluster, site).flatMap(getLeaders).flatMap((replica) => replica.sites);
/** @type {(cluster: Cluster, site: string) => boolean} */
const hasAllLeaders = (cluster, site) => getSiteNodes(cluster, site).flatMap(getLeaders).length >= cluster.partition_count;

/** @type {(metric: Metric) => void} */
function renderChart(metric) {
  const points = getSamples().map(({ timeMillis, sites }) => ({ timeMillis, values: sites.map((site) => site[metric]) }));
  drawChart(getElement(metric), points);
  renderSiteList(`${metric}-values`, points[points.length - 1].values.map(formatNumber));
}

/** @type {(id: string, texts: string[]) => void} */
function renderSiteList(id, texts) {
  resizeChildren(getElement(id), "li", texts.length).forEach((item, site) =>
    setText(item, texts[site]).style.setProperty("--series", getSiteColor(site, texts.length)),
  );
}

/** @type {(lags: SiteLag[], hasAllPartitions: boolean) => Cell} */
function describeLag(lags, hasAllPartitions) {
  if (lags.length === 0) {
    return { problem: "unknown" };
  }
  const millis = formatNumber(Math.max(...lags.map((lag) => lag.lag_millis)));
  if (!lags.every((lag) => lag.reachable)) {
    return { problem: `unreachable, ${millis} ms, messages unknown` };
  }
  const text = `${millis} ms, ${formatNumber(sumValues(lags.map((lag) => lag.lag_messages)))} messages`;
  if (!hasAllPartitions) {
    return { problem: `unknown; the partitions with a leader have ${text}` };
  }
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
      name === site
        ? ""
        : describeLag(getLags(cluster, site).filter((lag) => lag.site === cluster.site_ids[index]), hasAllLeaders(cluster, site)),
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
    const rates = computeRates(node.node);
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
  ["lag-matrix", "nodes", "queue-nodes", "hot-keys", "slow-requests", ...METRICS.map((metric) => `${metric}-values`)].forEach((id) =>
    getElement(id).replaceChildren(),
  );
  document.body.classList.add("stale");
}

/** @type {() => Promise<void>} */
async function pollCluster() {
  try {
    /** @type {Cluster} */
    const cluster = await fetchJson("v1/cluster");
    renderSummary(cluster);
    if (getSamples().length === 0) {
      // Without the history, the charts start now.
      await fetchJson("v1/history?scope=cluster").then((history) => addHistory(cluster, history), console.warn);
    }
    addSample(cluster);
    [renderLagMatrix, renderNodes, renderQueueNodes].forEach((render) => render(cluster));
    renderSiteList("legend", cluster.sites);
    METRICS.forEach(renderChart);
    document.body.classList.remove("stale");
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

getElement("diagnose").addEventListener("click", showDiagnosis);
getElement("lookup").addEventListener("submit", locateKey);
await pollCluster();
