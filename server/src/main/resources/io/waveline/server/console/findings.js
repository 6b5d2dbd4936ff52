import { getJsonLines } from "./api.js";
import { createDeviceAnchor, createLinkAnchor, joinContent } from "./elements.js";
import { formatClock, formatPercent } from "./format.js";
import { describeEnd } from "./links.js";
import { createPager, createTable, getFirstRowIndex, PAGE_SIZE } from "./tables.js";
import { addSelectedTime } from "./time.js";

/** Keeps a URL with long link ids within the server's limit. */
const MAX_IDS_PER_REQUEST = 10;

/** @typedef {{ key: string, subject: Content, detail: string, link?: string, load?: number }} Finding */

/** @type {(line: WindowLine, reportedLinks: Set<string>) => Finding[]} */
export const listSuspects = ({ start_ms, findings }, reportedLinks) => [
  ...findings.switches.map(({ device, link_count }) => ({
    key: `switch ${device}`,
    subject: createDeviceAnchor(device),
    detail: `slow switch, ${link_count} links`,
  })),
  ...findings.suspects
    .filter(({ links }) => !links.every((link) => reportedLinks.has(link)))
    .map(({ links, reason }) => ({
      key: `links ${links}`,
      subject: joinContent(
        links.map((link) => createLinkAnchor(link, start_ms)),
        ", ",
      ),
      detail: reason,
      ...(links.length === 1 ? { link: String(links[0]) } : {}),
    })),
  ...findings.services.map(({ host, port }) => ({
    key: `service ${host} ${port}`,
    subject: createDeviceAnchor(host),
    detail: `slow flows on port ${port}: that service, or the host`,
  })),
];

/** @type {(line: WindowLine) => Finding[]} */
export const listCongestion = ({ start_ms, findings }) =>
  findings.congestion.map(({ link, utilization }) => ({
    key: link,
    link,
    subject: createLinkAnchor(link, start_ms),
    detail: `peak load ${formatPercent(utilization)}`,
    load: utilization,
  }));

/**
 * Shows each finding once, at its peak load or else as it was last seen.
 * @type {(tableId: string, latestFirst: WindowLine[], listFindings: (line: WindowLine) => Finding[]) => Promise<Content>}
 */
export async function createFindingTable(tableId, latestFirst, listFindings) {
  /** @type {Map<string, Finding & { lastSeenMs: number }>} */
  const findingByKey = new Map();
  for (const line of latestFirst) {
    for (const finding of listFindings(line)) {
      const later = findingByKey.get(finding.key);
      if (later === undefined || (finding.load ?? 0) > (later.load ?? 0)) {
        findingByKey.set(finding.key, { ...finding, lastSeenMs: later?.lastSeenMs ?? line.end_ms });
      }
    }
  }
  const start = getFirstRowIndex(tableId, findingByKey.size);
  const findings = [...findingByKey.values()].slice(start, start + PAGE_SIZE);
  const links = await loadLinks(findings.flatMap(({ link }) => link ?? []));
  return [
    createTable(
      ["Where", "Finding", "Last seen"],
      findings.map(({ subject, link, detail, lastSeenMs }) => [
        [subject, links.filter(({ id }) => id === link).map(({ a, b }) => [a, b].map(describeEnd))],
        detail,
        formatClock(lastSeenMs),
      ]),
      "None.",
    ),
    createPager(tableId, findingByKey.size),
  ];
}

/** @type {(ids: string[]) => Promise<Link[]>} */
async function loadLinks(ids) {
  /** @type {Promise<Link[]>[]} */
  const responses = [];
  for (let start = 0; start < ids.length; start += MAX_IDS_PER_REQUEST) {
    const parameters = ids.slice(start, start + MAX_IDS_PER_REQUEST).map((id) => ["id", id]);
    responses.push(getJsonLines(addSelectedTime(`links?${new URLSearchParams(parameters)}`)));
  }
  return (await Promise.all(responses)).flat();
}
