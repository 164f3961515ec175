// @ts-check
// Draws one line per site. NaN is an unknown value, and leaves a gap.

/**
 * @typedef {{timeMillis: number, values: number[]}} Point the value of each site at one time
 */

const CHART = { width: 340, height: 130, top: 16 };

/** @type {(value: number) => string} */
export const formatNumber = (value) =>
  Number.isNaN(value) ? "unknown" : value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 2 : 0 });
/** @type {(site: number, siteCount: number) => string} */
export const getSiteColor = (site, siteCount) => `oklch(62% 0.16 ${250 + (360 * site) / siteCount})`;

/** @type {(name: string, attributes: Record<string, string | number>, text?: string) => SVGElement} */
function createShape(name, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", name);
  Object.entries(attributes).forEach(([key, value]) => shape.setAttribute(key, String(value)));
  shape.textContent = text;
  return shape;
}

/** @type {(chart: Element, points: Point[]) => void} */
export function drawChart(chart, points) {
  const maximum = Math.max(1, ...points.flatMap((point) => point.values).filter(Number.isFinite));
  const startMillis = points[0].timeMillis;
  const spanMillis = Math.max(points[points.length - 1].timeMillis - startMillis, 1);
  const lines = points[0].values.map((_, site, sites) => {
    const steps = points.map(({ timeMillis, values }, index) => {
      const x = (CHART.width * (timeMillis - startMillis)) / spanMillis;
      const y = CHART.height - ((CHART.height - CHART.top) * values[site]) / maximum;
      if (Number.isNaN(y)) {
        return "";
      }
      // A segment of no length shows a lone value as a dot.
      return Number.isFinite(points[index - 1]?.values[site]) ? `L${x},${y}` : `M${x},${y}h0`;
    });
    const line = createShape("path", { d: steps.join("") });
    line.style.setProperty("--series", getSiteColor(site, sites.length));
    return line;
  });
  chart.setAttribute("viewBox", `0 0 ${CHART.width} ${CHART.height}`);
  chart.replaceChildren(
    createShape("line", { x1: 0, x2: CHART.width, y1: CHART.top, y2: CHART.top }),
    createShape("text", { x: 0, y: CHART.top - 4 }, formatNumber(maximum)),
    createShape("text", { x: 0, y: CHART.height + 13 }, `${Math.round(spanMillis / 1000)} s ago`),
    ...lines,
  );
}
