import { createElement, createLinkAnchor, createNote, createSection } from "./elements.js";
import { formatTime } from "./format.js";
import { createPagedTable } from "./tables.js";

/** @type {(periods: Maintenance[]) => Content} */
export function createMaintenanceSection(periods) {
  if (periods.length === 0) return [];
  const rows = periods.map((period) => [
    period.id,
    describeTarget(period),
    formatTime(period.end_ms),
    createElement("span", { class: "comment" }, period.reason),
  ]);
  return createSection(
    "Maintenance",
    createNote("Links in maintenance raise no alarm or advisory."),
    createPagedTable("maintenance", ["Id", "Target", "Until", "Reason"], rows, ""),
  );
}

/** @type {(period: Maintenance) => Content} */
function describeTarget({ link, device, region }) {
  if (link !== undefined) return ["Link ", createLinkAnchor(link)];
  return device === undefined ? `Region ${region}` : `Device ${device}`;
}
