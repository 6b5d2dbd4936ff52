import { ApiError, getJsonLines } from "./api.js";
import {
  createDeviceAnchor,
  createElement,
  createFigures,
  createLinkAnchor,
  createNote,
  createSection,
} from "./elements.js";
import {
  ADVISORY_CAUSES,
  describeChange,
  formatEventTime,
  formatOnset,
  formatSymptom,
} from "./events.js";
import { formatEvidence, formatPercent } from "./format.js";
import { describeEnd, formatRegions } from "./links.js";
import { createPagedTable } from "./tables.js";
import { addSelectedTime, getSelectedMs } from "./time.js";

/** The other event of an advisory is searched for within this many offsets. */
const SEARCH_DISTANCE = 500;

/** @type {PageRenderer} */
export async function renderAdvisory(parameters) {
  const offset = Number.parseInt(parameters.get("offset") ?? "", 10) || 0;
  /** @type {[AdvisoryEvent[], AdvisoryEvent[]]} */
  const [nearby, openAdvisories] = await Promise.all([
    getJsonLines(`advisories?after=${offset - SEARCH_DISTANCE}&limit=${2 * SEARCH_DISTANCE}`),
    getJsonLines(addSelectedTime("advisories/open")),
  ]);
  const id = nearby.find((event) => event.offset === offset)?.id;
  const events = nearby.filter((event) => id !== undefined && event.id === id);
  /** @type {AdvisoryEvent[]} */
  const [advisory] = events[0]
    ? await getJsonLines(`advisories?describe=true&limit=1&after=${events[0].offset - 1}`)
    : [];
  if (advisory === undefined) throw new ApiError(404, `the advisory feed has no offset ${offset}`);
  const isOpen = openAdvisories.some((event) => event.id === id);
  const isLater = advisory.window.start_ms > (getSelectedMs() ?? Number.POSITIVE_INFINITY);
  const cause = ADVISORY_CAUSES[advisory.cause];
  return [
    createElement("h1", {}, `Advisory ${id}`),
    createFigures([
      [
        "State",
        isOpen ? "Open" : isLater ? "Not raised yet" : "Superseded",
        isOpen ? "warning" : "muted",
      ],
      ["At fault", cause.name, ""],
      ["Symptom", formatSymptom(advisory), ""],
      ["Since", formatOnset(advisory), ""],
    ]),
    createSection(
      "What was seen",
      createElement("p", { class: "sentence" }, advisory.summary ?? []),
      createNote(
        `${formatEvidence(advisory.evidence)}. Coverage ${formatPercent(advisory.coverage)}.`,
      ),
      events.map((event) =>
        createElement("p", {}, `${formatEventTime(event)} `, describeChange(event)),
      ),
    ),
    createSection(
      "What to do",
      createElement("p", {}, cause.advice),
      advisory.device === undefined
        ? []
        : createElement("p", {}, "Device: ", createDeviceAnchor(advisory.device)),
    ),
    createSection(
      "Links",
      createPagedTable(
        "links",
        ["Link", "From", "To", "Region"],
        advisory.links.map((linkId) => {
          const link = advisory.locations?.find((location) => location.id === linkId);
          return [
            createLinkAnchor(linkId),
            ...(link ? [describeEnd(link.a), describeEnd(link.b), formatRegions(link)] : []),
          ];
        }),
        "",
      ),
    ),
  ];
}
