import { getJson, getJsonLines } from "./api.js";
import {
  createDeviceAnchor,
  createElement,
  createNote,
  createSection,
  getPageUrl,
} from "./elements.js";
import { createOpenAdvisoryTable } from "./events.js";
import { compareStates, createBadge, createLinkTable, describeHealth } from "./links.js";
import { createPagedTable } from "./tables.js";
import { addSelectedTime } from "./time.js";

const SEARCH_LIMIT = 200;

/** @type {PageRenderer} */
export async function renderSearch(parameters) {
  const query = parameters.get("query") ?? "";
  const search = new URLSearchParams({ query, limit: String(SEARCH_LIMIT) });
  /** @type {[Device[], LinkWithHealth[]]} */
  const [devices, links] = await Promise.all([
    getJsonLines(addSelectedTime(`devices?${search}`)),
    getJsonLines(addSelectedTime(`links?${search}`)),
  ]);
  /** @type {(matchCount: number) => Content} */
  const describeLimit = (matchCount) =>
    matchCount === SEARCH_LIMIT
      ? createNote(
          `These are the first ${SEARCH_LIMIT} matches. Search for a longer text to see others.`,
        )
      : [];
  return [
    createSection(
      `Devices matching “${query}”`,
      createPagedTable(
        "devices",
        ["Device", "Role", "Region", "Address", "State"],
        devices.map((device) => [
          createDeviceAnchor(device.name),
          device.role,
          device.region,
          device.address ?? "",
          describeHealth(device.health),
        ]),
        "None.",
      ),
      describeLimit(devices.length),
    ),
    createSection(`Links matching “${query}”`, createLinkTable(links), describeLimit(links.length)),
  ];
}

/** @type {PageRenderer} */
export async function renderDevice(parameters) {
  /** @type {[Device & { links: LinkWithHealth[] }, AdvisoryEvent[]]} */
  const [device, openAdvisories] = await Promise.all([
    getJson(addSelectedTime(`devices/${encodeURIComponent(parameters.get("name") ?? "")}`)),
    getJsonLines(addSelectedTime("advisories/open?describe=true")),
  ]);
  const linkIds = new Set(device.links.map((link) => link.id));
  const advisories = openAdvisories.filter(({ links }) => links.some((id) => linkIds.has(id)));
  return [
    createElement("h1", {}, `Device ${device.name} `, createBadge(device.health)),
    createSection(
      "State",
      createElement("p", {}, device.health.reason),
      createNote(
        [device.role, device.region, ...(device.addresses ?? [device.address])]
          .filter(Boolean)
          .join(", "),
      ),
      createElement(
        "p",
        {},
        createElement(
          "a",
          { href: getPageUrl("pod", { name: device.name }) },
          "Show the switches around it",
        ),
        device.role === "host"
          ? [
              " · ",
              createElement(
                "a",
                { href: getPageUrl("paths", { source: device.name }) },
                "Show its paths to another host",
              ),
            ]
          : [],
      ),
    ),
    advisories.length === 0
      ? []
      : createSection("Open advisories", createOpenAdvisoryTable(advisories)),
    createSection(
      "Links, worst first",
      createLinkTable(
        device.links.toSorted((first, second) => compareStates(first.health, second.health)),
      ),
    ),
  ];
}
