import { getJson } from "./api.js";
import { createDeviceAnchor, createElement, createSection, getPageUrl } from "./elements.js";
import {
  createOpenAdvisoryTable,
  createOpenAlarmTable,
  describePrecision,
  formatSymptom,
  replaceDrainAdvice,
} from "./events.js";
import { formatDuration, formatPlural, formatTime } from "./format.js";
import { createPagedTable } from "./tables.js";
import { addSelectedTime } from "./time.js";

const GROUPS_PER_PAGE = 5;

/** @type {(group: EventGroup) => Content} */
function describeGroup({ scope, name }) {
  switch (scope) {
    case "device":
      return ["Device ", createDeviceAnchor(name)];
    case "pod":
      return createElement("a", { href: getPageUrl("pod", { name }) }, `Pod of ${name}`);
    case "region_pair":
      return `Links between ${name}`;
    case "region":
      return `Only the region ${name}`;
    default:
      return "Nothing";
  }
}

/** @type {(event: FeedEvent, selected: EventGroup, groups: EventGroup[]) => boolean} */
const isInGroup = ({ group = -1, parts = [] }, selected, groups) =>
  selected.scope === "none"
    ? groups[group]?.scope === "none"
    : parts.some(({ scope, name }) => scope === selected.scope && name === selected.name);

/** @type {(overview: Overview) => Content} */
export function createGroupSection({ groups, alarms, advisories }) {
  if (groups.every(({ scope }) => scope === "none")) return [];
  const events = [...alarms, ...advisories];
  return createSection(
    "What the open events share",
    createPagedTable(
      "groups",
      ["Shared", "Events", "Symptom", "Began", "Certainty"],
      groups.map((group) =>
        createGroupRow(
          group,
          events.filter((event) => isInGroup(event, group, groups)),
        ),
      ),
      "",
      GROUPS_PER_PAGE,
    ),
  );
}

/**
 * The certainty is that of the best-ranked event: none was measured for groups.
 * @type {(group: EventGroup, events: (AlarmEvent | AdvisoryEvent)[]) => Content[]}
 */
function createGroupRow(group, events) {
  const alarmCount = events.filter((event) => "link" in event).length;
  const counts = [
    alarmCount > 0 ? formatPlural(alarmCount, "alarm", "alarms") : [],
    alarmCount < events.length
      ? formatPlural(events.length - alarmCount, "advisory", "advisories")
      : [],
  ];
  const symptoms = [...new Set(events.map(formatSymptom))];
  const onsetsMs = events.map((event) => event.onset_ms ?? event.window.start_ms);
  const spreadMs = Math.max(...onsetsMs) - Math.min(...onsetsMs);
  return [
    describeGroup(group),
    createElement("a", { href: getPageUrl("group", { ...group }) }, counts.flat().join(", ")),
    symptoms.length > 2 ? `${symptoms.length} different ones` : symptoms.join(", "),
    `${spreadMs === 0 ? "At" : `Within ${formatDuration(spreadMs, Math.ceil)} from`} ${formatTime(Math.min(...onsetsMs))}`,
    events.slice(0, 1).map(describePrecision),
  ];
}

/** @type {PageRenderer} */
export async function renderGroup(parameters, cluster) {
  const selected = /** @type {EventGroup} */ ({
    scope: parameters.get("scope"),
    name: parameters.get("name") ?? "",
  });
  /** @type {Overview} */
  const overview = await getJson(addSelectedTime("overview"));
  return [
    createElement("h1", {}, "Events that share: ", describeGroup(selected)),
    await createEventSections(overview, cluster, (event) =>
      isInGroup(event, selected, overview.groups),
    ),
  ];
}

/** @type {(overview: Overview, cluster: ClusterStatus, isSelected: (event: FeedEvent) => boolean) => Promise<Content>} */
export const createEventSections = async ({ alarms, advisories }, cluster, isSelected) => [
  createSection(
    "Open alarms",
    createOpenAlarmTable(await replaceDrainAdvice(alarms.filter(isSelected), cluster)),
  ),
  createSection("Open advisories", createOpenAdvisoryTable(advisories.filter(isSelected))),
];
