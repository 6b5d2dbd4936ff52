import { createElement, createNote, createSvg } from "./elements.js";
import { formatClock, formatCompact, formatPercent } from "./format.js";

const HEIGHT = 150;
const MARGIN = { left: 44, right: 40, top: 8, bottom: 22 };
const MIN_SLOT_COUNT = 12;
const MIN_SLOT_WIDTH = 4;
/** The horizontal padding of the page and of a section, in console.css. */
const PADDING = { wide: 82, narrow: 42 };

/**
 * @typedef {object} ChartPoint
 * @property {number} timeMs
 * @property {number} barValue
 * @property {number} lineValue
 * @property {Tone} tone
 * @property {string} tooltip
 * @property {string} [url]
 */

/** @type {() => number} */
export function getSectionWidth() {
  const pageWidth = document.querySelector("main")?.clientWidth ?? innerWidth;
  return Math.max(200, pageWidth - (pageWidth < 700 ? PADDING.narrow : PADDING.wide));
}

/**
 * Draws one bar for each window, and a line on the same scale or from 0 to 100%. One unit is one
 * pixel, so a narrow screen shows fewer windows at the same text size.
 * @param {ChartPoint[]} allPoints
 * @param {{ legend: string, isLineRatio: boolean }} options
 * @returns {HTMLElement}
 */
export function createChart(allPoints, { legend, isLineRatio }) {
  const width = getSectionWidth();
  const right = width - (isLineRatio ? MARGIN.right : 0);
  const points = allPoints.slice(-Math.floor((right - MARGIN.left) / MIN_SLOT_WIDTH));
  const [first, last] = [points.at(0), points.at(-1)];
  if (first === undefined || last === undefined) return createNote("No window is published yet.");
  const maxValue = Math.max(
    2,
    ...points.map((point) => Math.max(point.barValue, isLineRatio ? 0 : point.lineValue)),
  );
  const slotWidth = (right - MARGIN.left) / Math.max(MIN_SLOT_COUNT, points.length);
  /** @type {(index: number) => number} */
  const getX = (index) => right - (points.length - index) * slotWidth;
  /** @type {(share: number) => number} */
  const getY = (share) => HEIGHT - MARGIN.bottom - share * (HEIGHT - MARGIN.top - MARGIN.bottom);
  /** @type {(x: number, y: number, anchor: string, text: string) => SVGElement} */
  const createLabel = (x, y, anchor, text) =>
    createSvg("text", { x, y, "text-anchor": anchor }, text);

  const grid = [0, 0.5, 1].map((share) => [
    createSvg("line", {
      class: "grid",
      x1: MARGIN.left,
      x2: right,
      y1: getY(share),
      y2: getY(share),
    }),
    createLabel(MARGIN.left - 6, getY(share) + 4, "end", formatCompact(share * maxValue)),
    isLineRatio
      ? createLabel(right + 4, getY(share) + 4, "start", formatPercent(share).replace(".0", ""))
      : [],
  ]);
  const bars = points.map((point, index) => {
    // A marked window stays visible without any records.
    const y = Math.min(getY(point.barValue / maxValue), getY(0) - (point.tone === "" ? 0 : 4));
    const bar = createSvg(
      "rect",
      { class: point.tone, x: getX(index), y, width: 0.85 * slotWidth, height: getY(0) - y },
      createSvg("title", {}, point.tooltip),
    );
    return point.url === undefined ? bar : createSvg("a", { href: point.url }, bar);
  });
  const line = points.map(
    (point, index) =>
      `${getX(index + 0.42)},${getY(isLineRatio ? point.lineValue : point.lineValue / maxValue)}`,
  );
  return createElement(
    "div",
    {},
    createSvg(
      "svg",
      { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": legend },
      grid,
      bars,
      createSvg("polyline", { points: line.join(" ") }),
      right - getX(0) > 130
        ? createLabel(getX(0), HEIGHT - 5, "start", formatClock(first.timeMs))
        : [],
      createLabel(right, HEIGHT - 5, "end", formatClock(last.timeMs)),
    ),
    createNote(legend),
  );
}
