// @ts-check
// Text from the cluster or the user is only ever assigned to textContent, so it stays text.

/** @typedef {string | {problem: string}} Cell */

const FETCH_TIMEOUT_MILLIS = 5000;

/** @type {(id: string) => HTMLElement} */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @type {(path: string) => Promise<any>} */
export async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MILLIS) });
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.detail, { cause: response.status });
  }
  return body;
}

/** @type {(element: HTMLElement, cell: Cell) => HTMLElement} */
export function setText(element, cell) {
  const text = typeof cell === "string" ? cell : cell.problem;
  if (element.textContent !== text) {
    element.textContent = text; // Even the same text would clear the user's selection.
  }
  element.classList.toggle("problem", typeof cell !== "string");
  return element;
}

/** @type {(parent: HTMLElement, tagName: string, count: number) => HTMLElement[]} */
export function resizeChildren(parent, tagName, count) {
  [...parent.children].slice(count).forEach((child) => child.remove());
  while (parent.children.length < count) {
    parent.append(document.createElement(tagName));
  }
  return /** @type {HTMLElement[]} */ ([...parent.children]);
}

/** @type {(id: string, headings: string[], rows: Cell[][]) => void} */
export function renderTable(id, headings, rows) {
  resizeChildren(getElement(id), "tr", 1 + rows.length).forEach((row, index) => {
    const cells = index ? rows[index - 1] : headings;
    resizeChildren(row, index ? "td" : "th", cells.length).forEach((element, column) => setText(element, cells[column]));
  });
}
