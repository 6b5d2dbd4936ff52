import { getJsonLines } from "./api.js";
import { createElement, createLinkAnchor, createNote, createSection } from "./elements.js";
import { formatTime } from "./format.js";
import { createPagedTable } from "./tables.js";
import { getSelectedMs } from "./time.js";

/**
 * For the present, it also lists the periods that have not begun.
 * @type {(activePeriods: Maintenance[]) => Promise<Content>}
 */
export async function loadMaintenanceSection(activePeriods) {
  /** @type {Maintenance[]} */
  const listed = getSelectedMs() === undefined ? await getJsonLines("maintenance") : [];
  const periods = [
    ...activePeriods,
    ...listed.filter(
      ({ id, state }) => state !== "ended" && !activePeriods.some((active) => active.id === id),
    ),
  ];
  if (periods.length === 0) return [];
  const rows = periods.map((period) => [
    period.id,
    describeTarget(period),
    period.state === "scheduled" ? `Scheduled for ${formatTime(period.start_ms)}` : "Active",
    formatTime(period.end_ms),
    createElement("span", { class: "comment" }, period.reason),
  ]);
  return createSection(
    "Maintenance",
    createNote("Links in maintenance raise no alarm or advisory."),
    createPagedTable("maintenance", ["Id", "Target", "State", "Until", "Reason"], rows, ""),
  );
}

/** @type {(period: Maintenance) => Content} */
function describeTarget({ link, device, region }) {
  if (link !== undefined) return ["Link ", createLinkAnchor(link)];
  return device === undefined ? `Region ${region}` : `Device ${device}`;
}
