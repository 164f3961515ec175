// @ts-check
// Shows the hot keys and slow requests. They are fetched only on request, because keys can be secrets.

import { formatNumber } from "./charts.js";
import { fetchJson, getElement, renderTable, setText } from "./page.js";

/**
 * @typedef {import("./page.js").Cell} Cell
 * @typedef {{key?: string, key_base64?: string}} Key
 * @typedef {Key & {reads_per_second: number, writes_per_second: number}} HotKey
 * @typedef {Key & {time_millis: number, operation: string, status: string, total_millis: number,
 *   wait_millis: Record<string, number>, forwarded_from: string | null, forwarded_to: string | null}} SlowRequest
 * @typedef {{node: string, error?: string, keys?: HotKey[], requests?: SlowRequest[]}} NodeAnswer
 */

const ENTRIES_PER_NODE = 5;

/** @type {(entry: Key) => string} */
const formatKey = (entry) => entry.key ?? `${entry.key_base64} (base64)`;

/** @type {(key: HotKey) => Cell[]} */
const describeHotKey = (key) => [formatKey(key), formatNumber(key.reads_per_second), formatNumber(key.writes_per_second)];

/** @type {(request: SlowRequest) => Cell[]} */
function describeSlowRequest(request) {
  const waits = Object.entries(request.wait_millis).map(([cause, millis]) => {
    const target = cause === "forward" && request.forwarded_to ? ` to ${request.forwarded_to}` : "";
    return `${cause.replaceAll("_", " ")}${target} ${formatNumber(millis)}`;
  });
  return [
    formatKey(request),
    new Date(request.time_millis).toISOString().slice(11, 19),
    request.operation + (request.forwarded_from ? ` from ${request.forwarded_from}` : ""),
    request.status,
    formatNumber(request.total_millis),
    waits.join(", "),
  ];
}

/** @type {(nodes: NodeAnswer[], describeEntries: (node: NodeAnswer) => Cell[][]) => Cell[][]} */
function createRows(nodes, describeEntries) {
  return nodes.flatMap((node) =>
    (node.error ? [[{ problem: `unknown: ${node.error}` }]] : describeEntries(node)).map((cells) => [node.node, ...cells]),
  );
}

/** @type {() => Promise<void>} */
export async function showDiagnosis() {
  try {
    const [hot, slow] = await Promise.all(
      ["hot-keys", "slow-requests"].map((name) => fetchJson(`v1/${name}?scope=cluster&limit=${ENTRIES_PER_NODE}`)),
    );
    renderTable(
      "hot-keys",
      ["Node", "Hot key", "Reads/s", "Writes/s"],
      createRows(hot.nodes, ({ keys = [] }) => keys.map(describeHotKey)),
    );
    renderTable(
      "slow-requests",
      ["Node", "Key of a slow request", "UTC", "Operation", "Status", "ms", "Waited for, ms"],
      createRows(slow.nodes, ({ requests = [] }) => requests.map(describeSlowRequest)),
    );
    const time = new Date(hot.time_millis).toISOString().slice(11, 19);
    setText(getElement("diagnosis"), `At ${time} UTC: up to ${ENTRIES_PER_NODE} hot keys and recent slow requests of each node`);
  } catch (error) {
    setText(getElement("diagnosis"), { problem: String(error) });
    ["hot-keys", "slow-requests"].forEach((id) => getElement(id).replaceChildren());
  }
}
