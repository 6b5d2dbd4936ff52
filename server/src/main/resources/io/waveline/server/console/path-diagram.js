import { getSectionWidth } from "./chart.js";
import { createElement, createNote, createSvg, getPageUrl } from "./elements.js";
import { compareStates, STATE_TONES } from "./links.js";

const ROW_HEIGHT = 62;
const NODE_HEIGHT = 22;
const ROLE_WIDTH = 64;
const MAX_SLOT_WIDTH = 240;
/** An upper estimate for the 12 px font. */
const CHARACTER_WIDTH = 7.5;
const MIN_LABEL_LENGTH = 5;

/** @typedef {{ end: LinkEnd, row: number, x: number, slotWidth: number }} DiagramNode */

/**
 * Draws one row of devices for each hop, from the source at the top.
 * @type {(links: PathLink[]) => HTMLElement}
 */
export function createPathDiagram(links) {
  const width = getSectionWidth();
  const rows = arrangeRows(links, width);
  const nodeByName = new Map(rows.flat().map((node) => [node.end.device, node]));
  const parallelLinks = Map.groupBy(links, getEndsKey);
  return createElement(
    "div",
    { class: "paths" },
    createSvg(
      "svg",
      {
        viewBox: `0 0 ${width} ${getY(rows.length - 1) + NODE_HEIGHT}`,
        role: "group",
        "aria-label": "The devices and links between the two hosts",
      },
      links
        .toSorted((first, second) => compareStates(second, first))
        .map((link) => drawLink(link, parallelLinks.get(getEndsKey(link)) ?? [], nodeByName)),
      rows.map(drawRowLabel),
      rows.flat().map(drawNode),
    ),
    createNote(
      "Red: alarm. Amber: advisory, suspect or congested. Dashed: in maintenance, drained or not monitored. Green: healthy.",
    ),
  );
}

/** @type {(row: number) => number} */
const getY = (row) => NODE_HEIGHT + row * ROW_HEIGHT;

/**
 * Orders each row by the mean position of its devices' predecessors, which avoids most crossings.
 * @type {(links: PathLink[], width: number) => DiagramNode[][]}
 */
function arrangeRows(links, width) {
  /** @type {Map<string, DiagramNode>} */
  const nodeByName = new Map();
  /** @type {(end: LinkEnd, row: number) => void} */
  const addNode = (end, row) => void nodeByName.set(end.device, { end, row, x: 0, slotWidth: 0 });
  for (const link of links.toReversed()) addNode(link.to, link.hop);
  for (const link of links) addNode(link.from, link.hop - 1);
  const linksByTarget = Map.groupBy(links, (link) => link.to.device);
  const nodes = [...nodeByName.values()];
  return Array.from({ length: 1 + Math.max(...nodes.map(({ row }) => row)) }, (_, row) => {
    const rowNodes = nodes.filter((node) => node.row === row);
    for (const node of rowNodes) {
      const inbound = linksByTarget.get(node.end.device) ?? [];
      node.x = inbound.reduce(
        (sum, link) => sum + (nodeByName.get(link.from.device)?.x ?? 0) / inbound.length,
        0,
      );
    }
    const slotWidth = Math.min(MAX_SLOT_WIDTH, (width - ROLE_WIDTH) / rowNodes.length);
    for (const [index, node] of rowNodes.sort((first, second) => first.x - second.x).entries()) {
      node.slotWidth = slotWidth;
      node.x = (width + ROLE_WIDTH + slotWidth * (2 * index + 1 - rowNodes.length)) / 2;
    }
    return rowNodes;
  });
}

/** @type {(link: PathLink) => string} */
const getEndsKey = ({ from, to }) => JSON.stringify([from.device, to.device]);

/** @type {(link: PathLink, parallelLinks: PathLink[], nodeByName: Map<string, DiagramNode>) => Content} */
function drawLink(link, parallelLinks, nodeByName) {
  const [from, to] = [link.from, link.to].map((end) => nodeByName.get(end.device));
  if (from === undefined || to === undefined) return [];
  const spacing = Math.min(from.slotWidth, to.slotWidth, NODE_HEIGHT) / parallelLinks.length;
  const offset = spacing * (parallelLinks.indexOf(link) - (parallelLinks.length - 1) / 2);
  const [offsetX, offsetY] = from.row === to.row ? [0, offset] : [offset, 0];
  return createSvg(
    "a",
    { href: getPageUrl("link", { id: link.link }), "data-key": link.link, tabindex: -1 },
    createSvg("title", {}, `${link.link}: ${link.state}. ${link.reason}`),
    createSvg("line", {
      class: STATE_TONES[link.state],
      x1: from.x + offsetX,
      y1: getY(from.row) + offsetY,
      x2: to.x + offsetX,
      y2: getY(to.row) + offsetY,
    }),
  );
}

/** @type {(nodes: DiagramNode[], row: number) => SVGElement} */
function drawRowLabel(nodes, row) {
  const roles = [...new Set(nodes.map(({ end }) => end.role))].join(", ");
  const label = nodes.length > 1 ? `${nodes.length} ${roles}` : roles;
  return createSvg("text", { x: 0, y: getY(row) + 4 }, shortenText(label, ROLE_WIDTH));
}

/** @type {(node: DiagramNode) => SVGElement} */
function drawNode({ end, row, x, slotWidth }) {
  const textWidth = slotWidth - 10;
  const label = shortenText(end.device, textWidth);
  const width = label.length * CHARACTER_WIDTH + 8;
  const y = getY(row);
  return createSvg(
    "a",
    { href: getPageUrl("device", { name: end.device }), "data-key": end.device },
    createSvg("title", {}, `${end.device}, ${end.role} in ${end.region}`),
    textWidth < MIN_LABEL_LENGTH * CHARACTER_WIDTH
      ? createSvg("circle", { cx: x, cy: y, r: Math.min(5, slotWidth / 2.5) })
      : [
          createSvg("rect", {
            x: x - width / 2,
            y: y - NODE_HEIGHT / 2,
            width,
            height: NODE_HEIGHT,
            rx: 4,
          }),
          createSvg("text", { x, y: y + 4, "text-anchor": "middle" }, label),
        ],
  );
}

/**
 * Keeps the start and the end, in which similar names differ.
 * @type {(text: string, width: number) => string}
 */
function shortenText(text, width) {
  const maxLength = Math.floor(width / CHARACTER_WIDTH);
  const endLength = Math.floor(maxLength / 2);
  return text.length <= maxLength
    ? text
    : `${text.slice(0, maxLength - endLength - 1)}…${text.slice(-endLength)}`;
}
