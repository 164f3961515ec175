// @ts-check
// Text from the cluster or the user is only ever assigned to textContent, so it stays text.

/**
 * @typedef {{site: number, reachable: boolean, lag_messages: number, lag_millis: number,
 *   copy_progress: number}} SiteLag
 * @typedef {{partition: number, leader: boolean, problem: string, log_bytes: number,
 *   synchronized_standby_count: number, sites: SiteLag[],
 *   counters: {requests: number, commits: number}}} Replica
 * @typedef {{operation: string, count: number,
 *   buckets: {max_millis: number, count: number}[]}} Histogram
 * @typedef {{node: string, ready: boolean,
 *   journal: {size_bytes: number, disk_free_bytes: number} | null}} QueueNode
 * @typedef {{node: string, site: string, error?: string, ready?: boolean, replicas?: Replica[],
 *   latencies?: Histogram[], queue_nodes?: QueueNode[]}} StorageNode
 * @typedef {{name: string, time_millis: number, partition_count: number, sites: string[], site_ids: number[],
 *   nodes: StorageNode[]}} Cluster
 * @typedef {{node: string, site: string, error?: string, version: number, present: boolean,
 *   master_site: string}} ReplicaVersion
 * @typedef {{requests: number, commits: number}} Rates
 * @typedef {"requests" | "commits" | "read" | "write" | "lag"} Metric
 * @typedef {{timeMillis: number, siteIds: string, sites: Record<Metric, number>[]}} Sample
 * @typedef {string | {problem: string}} Cell
 */

const POLL_INTERVAL_MILLIS = 2000;
const FETCH_TIMEOUT_MILLIS = 5000;
const HISTORY_MILLIS = 5 * 60 * 1000;
const CHART = { width: 340, height: 130, top: 16 };
/** @type {Metric[]} */
const METRICS = ["requests", "commits", "read", "write", "lag"];
const PERCENTILE = 0.99;

/** @type {Sample[]} */
let samples = [];
/** @type {Cluster | undefined} */
let previousCluster;

/** @type {(id: string) => HTMLElement} */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
/** @type {(value: number) => string} */
const formatNumber = (value) => value.toLocaleString("en", { maximumFractionDigits: 0 });
/** @type {(bytes: number) => string} */
const formatMebibytes = (bytes) => formatNumber(bytes / 2 ** 20);
/** @type {(values: number[]) => number} */
const sumValues = (values) => values.reduce((total, value) => total + value, 0);
/** @type {(site: number, siteCount: number) => string} */
const getSiteColor = (site, siteCount) => `oklch(62% 0.16 ${250 + (360 * site) / siteCount})`;
/** @type {(node: StorageNode) => Replica[]} */
const getLeaders = (node) => (node.replicas ?? []).filter((replica) => replica.leader);
/** @type {(cluster: Cluster, site: string) => StorageNode[]} */
const getSiteNodes = (cluster, site) => cluster.nodes.filter((node) => node.site === site);
/** @type {(cluster: Cluster, site: string) => SiteLag[]} */
const getLags = (cluster, site) =>
  getSiteNodes(cluster, site).flatMap(getLeaders).flatMap((replica) => replica.sites);
/** @type {(node: StorageNode) => StorageNode | undefined} */
const findPreviousNode = (node) => previousCluster?.nodes.find((other) => other.node === node.node);

/** @type {(path: string) => Promise<any>} */
async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MILLIS) });
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.detail);
  }
  return body;
}

/** @type {(element: HTMLElement, cell: Cell) => HTMLElement} */
function setText(element, cell) {
  element.textContent = typeof cell === "string" ? cell : cell.problem;
  element.classList.toggle("problem", typeof cell !== "string");
  return element;
}

/** @type {(id: string, headings: string[], rows: Cell[][]) => void} */
function renderTable(id, headings, rows) {
  const rowElements = [headings, ...rows].map((cells, index) => {
    const row = document.createElement("tr");
    row.append(...cells.map((cell) => setText(document.createElement(index ? "td" : "th"), cell)));
    return row;
  });
  getElement(id).replaceChildren(...rowElements);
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
      return 0;
    }
    const [oldTotal, newTotal] = [before, node.replicas].map((replicas) =>
      sumValues(replicas.map((replica) => replica.counters[name])),
    );
    return Math.max(newTotal - oldTotal, 0) / seconds;
  };
  return { requests: computeRate("requests"), commits: computeRate("commits") };
}

/**
 * Returns the samples since the previous poll. A node that was down or has restarted has none.
 * @type {(node: StorageNode, operation: string) => Histogram[]}
 */
function computeNewSamples(node, operation) {
  const [before, now] = [findPreviousNode(node), node].map((state) =>
    state?.latencies?.find((histogram) => histogram.operation === operation),
  );
  if (!before || !now || now.count <= before.count) {
    return [];
  }
  const buckets = now.buckets.map((bucket, index) => ({ ...bucket, count: bucket.count - before.buckets[index].count }));
  return [{ operation, count: now.count - before.count, buckets }];
}

/**
 * Returns the upper bound of the bucket that holds the percentile, or 0 without samples.
 * @type {(nodes: StorageNode[], operation: string) => number}
 */
function computePercentile(nodes, operation) {
  const histograms = nodes.flatMap((node) => computeNewSamples(node, operation));
  const rank = PERCENTILE * sumValues(histograms.map((histogram) => histogram.count));
  const bounds = histograms[0]?.buckets.map((bucket) => bucket.max_millis) ?? [0];
  /** @type {(index: number) => number} */
  const countSamples = (index) => sumValues(histograms.map((histogram) => histogram.buckets[index].count));
  return bounds.find((_, index) => countSamples(index) >= rank) ?? Math.max(...bounds);
}

/** @type {(cluster: Cluster) => void} */
function addSample(cluster) {
  const sites = cluster.sites.map((site) => {
    const nodes = getSiteNodes(cluster, site);
    const rates = nodes.map((node) => computeRates(node, cluster));
    return {
      requests: sumValues(rates.map((rate) => rate.requests)),
      commits: sumValues(rates.map((rate) => rate.commits)),
      read: computePercentile(nodes, "read"),
      write: computePercentile(nodes, "write"),
      lag: Math.max(0, ...getLags(cluster, site).map((lag) => lag.lag_millis)),
    };
  });
  const siteIds = cluster.site_ids.join();
  samples = samples.filter(
    (sample) => sample.siteIds === siteIds && cluster.time_millis - sample.timeMillis <= HISTORY_MILLIS,
  );
  samples.push({ timeMillis: cluster.time_millis, siteIds, sites });
}

/** @type {(name: string, attributes: Record<string, string | number>) => SVGElement} */
function createShape(name, attributes) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", name);
  Object.entries(attributes).forEach(([key, value]) => shape.setAttribute(key, String(value)));
  return shape;
}

/** @type {(metric: Metric, cluster: Cluster) => void} */
function renderChart(metric, cluster) {
  const maximum = Math.max(1, ...samples.flatMap((sample) => sample.sites.map((site) => site[metric])));
  const spanMillis = Math.max(cluster.time_millis - samples[0].timeMillis, 1);
  const lines = cluster.sites.map((_, site) => {
    const points = samples.map((sample) => [
      (CHART.width * (sample.timeMillis - samples[0].timeMillis)) / spanMillis,
      CHART.height - ((CHART.height - CHART.top) * sample.sites[site][metric]) / maximum,
    ]);
    const line = createShape("polyline", { points: points.join(" ") });
    line.style.setProperty("--series", getSiteColor(site, cluster.sites.length));
    return line;
  });
  const gridLine = createShape("line", { x1: 0, x2: CHART.width, y1: CHART.top, y2: CHART.top });
  const maximumLabel = createShape("text", { x: 0, y: CHART.top - 4 });
  maximumLabel.textContent = formatNumber(maximum);
  const spanLabel = createShape("text", { x: 0, y: CHART.height + 13 });
  spanLabel.textContent = `${formatNumber(spanMillis / 1000)} s ago`;
  getElement(metric).setAttribute("viewBox", `0 0 ${CHART.width} ${CHART.height}`);
  getElement(metric).replaceChildren(gridLine, maximumLabel, spanLabel, ...lines);
}

/** @type {(cluster: Cluster) => void} */
function renderLegend(cluster) {
  const items = cluster.sites.map((name, site) => {
    const item = setText(document.createElement("li"), name);
    item.style.setProperty("--series", getSiteColor(site, cluster.sites.length));
    return item;
  });
  getElement("legend").replaceChildren(...items);
}

/** @type {(lags: SiteLag[]) => Cell} */
function describeLag(lags) {
  if (lags.length === 0) {
    return { problem: "no data" };
  }
  const millis = formatNumber(Math.max(...lags.map((lag) => lag.lag_millis)));
  const text = `${millis} ms, ${formatNumber(sumValues(lags.map((lag) => lag.lag_messages)))} messages`;
  const copies = lags.map((lag) => lag.copy_progress).filter((progress) => progress >= 0);
  if (copies.length > 0) {
    return { problem: `${text}, copy at ${formatNumber(100 * Math.min(...copies))}%` };
  }
  return lags.every((lag) => lag.reachable) ? text : { problem: `unreachable, ${text}` };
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
  return node.ready ? "ready" : { problem: "not ready" };
}

/** @type {(cluster: Cluster) => void} */
function renderNodes(cluster) {
  const rows = cluster.nodes.map((node) => {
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
    return (observer?.queue_nodes ?? []).map((node) => [site, ...describeQueueNode(node)]);
  });
  renderTable("queue-nodes", ["Site", "Node", "State", "Journal MiB", "Free disk MiB"], rows);
}

/** @type {(cluster: Cluster) => void} */
function renderSummary(cluster) {
  const readyCount = cluster.nodes.filter((node) => node.ready).length;
  const text = `${readyCount} of ${cluster.nodes.length} storage nodes ready, ${cluster.partition_count} partitions`;
  setText(getElement("summary"), readyCount === cluster.nodes.length ? text : { problem: text });
  setText(getElement("cluster-name"), cluster.name);
}

/** @type {() => Promise<void>} */
async function pollCluster() {
  try {
    /** @type {Cluster} */
    const cluster = await fetchJson("v1/cluster");
    addSample(cluster);
    [renderSummary, renderLegend, renderLagMatrix, renderNodes, renderQueueNodes].forEach((render) => render(cluster));
    METRICS.forEach((metric) => renderChart(metric, cluster));
    previousCluster = cluster;
  } catch (error) {
    setText(getElement("summary"), { problem: `This node does not answer; the data is stale. ${error}` });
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

/** @type {(event: Event) => Promise<void>} */
async function locateKey(event) {
  event.preventDefault();
  const key = /** @type {HTMLInputElement} */ (getElement("key")).value;
  try {
    const found = await fetchJson(`v1/locate/${encodeURIComponent(key)}`);
    const master = `version ${found.version ?? "unknown"}, master ${found.master_site ?? "unknown"}`;
    setText(getElement("location"), `${found.key}: ${master}, slot ${found.slot}, partition ${found.partition}`);
    renderTable("replicas", ["Site", "Node", "Version", "Record", "Master"], found.replicas.map(describeReplica));
  } catch (error) {
    setText(getElement("location"), { problem: String(error) });
    getElement("replicas").replaceChildren();
  }
}

getElement("lookup").addEventListener("submit", locateKey);
await pollCluster();
