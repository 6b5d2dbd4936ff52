import { createDeviceAnchor, createElement, createLinkAnchor } from "./elements.js";
import { formatCount } from "./format.js";
import { createPagedTable } from "./tables.js";

/**
 * In order of precedence.
 * @type {Record<Health["state"], Tone>}
 */
export const STATE_TONES = {
  alarm: "bad",
  advisory: "warning",
  silent: "bad",
  congested: "warning",
  suspect: "warning",
  maintenance: "muted",
  drained: "muted",
  unknown: "muted",
  healthy: "good",
};

/** @type {(first: Health, second: Health) => number} */
export const compareStates = (first, second) =>
  Object.keys(STATE_TONES).indexOf(first.state) - Object.keys(STATE_TONES).indexOf(second.state);

/** @type {(health: Health) => HTMLElement} */
export const createBadge = ({ state }) =>
  createElement("span", { class: `badge ${STATE_TONES[state]}` }, state);

/** @type {(health: Health) => Content} */
export const describeHealth = (health) => [
  createBadge(health),
  health.state === "healthy" ? [] : ` ${health.reason}`,
];

/** @type {(end: LinkEnd) => string} */
export const formatPort = (end) => end.interface ?? `ifindex ${end.ifindex}`;

/** @type {(end: LinkEnd) => HTMLElement} */
export const describeEnd = (end) =>
  createElement("div", { class: "port" }, createDeviceAnchor(end.device), ` ${formatPort(end)}`);

/** @type {(link: Link) => string} */
export const formatRegions = ({ a, b }) =>
  a.region === b.region ? a.region : `${a.region} to ${b.region}`;

/** @type {(links: LinkWithHealth[]) => Content} */
export const createLinkTable = (links) =>
  createPagedTable(
    "links",
    ["Link", "From", "To", "Gbit/s", "State"],
    links.map((link) => [
      createLinkAnchor(link.id),
      describeEnd(link.a),
      describeEnd(link.b),
      formatCount(link.speed_gbps),
      describeHealth(link.health),
    ]),
    "None.",
  );
