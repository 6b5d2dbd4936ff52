import { ApiError, getJson, getJsonLines } from "./api.js";
import { loadLinkDrainSection } from "./drains.js";
import {
  createDeviceAnchor,
  createElement,
  createHalfSection,
  createLinkAnchor,
  createNote,
  createSection,
  getPageUrl,
} from "./elements.js";
import {
  ADVISORY_CAUSES,
  createCaveat,
  createEventAnchor,
  describeChange,
  describeDrainAdvice,
  formatEventTime,
  formatOnset,
  formatSymptom,
} from "./events.js";
import { createExplanationDetails, summarizeExplanation } from "./explanation.js";
import { formatCount, formatEvidence, formatTime } from "./format.js";
import { createWriteForm } from "./forms.js";
import { createBadge, formatPort } from "./links.js";
import { createPagedTable } from "./tables.js";
import { addSelectedTime, getSelectedMs, isUpToSelectedTime } from "./time.js";

/** @type {PageRenderer} */
export async function renderLink(parameters, cluster) {
  const id = parameters.get("id") ?? "";
  const path = `links/${encodeURIComponent(id)}`;

  const [status, drainSection] = await Promise.all([
    loadStatus(path),
    loadLinkDrainSection(id, cluster),
  ]);
  /** @type {AlarmEvent[]} */
  const events = await getJsonLines(`${path}/alarms`).catch((failure) => {
    // A link of a past topology may have been removed without ever having an alarm.
    if (status === undefined || !isUnknownLink(failure)) throw failure;
    return [];
  });
  const selected = events.find((event) => String(event.sequence) === parameters.get("sequence"));
  const latestAnchor = createElement(
    "a",
    { href: getPageUrl("link", { id }) },
    getSelectedMs() === undefined ? "Show the latest window" : "Show the selected window",
  );
  const last = events.at(-1);
  return [
    createElement("h1", {}, `Link ${id} `, status ? createBadge(status.link.health) : []),
    status
      ? createState(status, getSelectedMs())
      : createNote("This link is not in the inventory of this time."),
    selected
      ? createStoredEvidence(
          selected,
          selected.sequence === status?.open_alarm?.sequence,
          latestAnchor,
        )
      : status
        ? createWindowEvidence(status)
        : [],
    createSection(
      "Alarms of this link",
      createPagedTable(
        "alarms",
        ["Time", "Sequence", "Event", "Evidence"],
        events
          .filter((event) => isUpToSelectedTime(event.window.start_ms))
          .reverse()
          .map(createAlarmRow),
        "None.",
      ),
      last?.type === "raised" && getSelectedMs() === undefined
        ? [
            createSupersedeForm(path, last.sequence),
            createNote(
              "A superseded alarm is raised again in 60 minutes, unless the link recovers or is drained.",
            ),
          ]
        : [],
    ),
    drainSection,
  ];
}

/**
 * Returns nothing for a link that is not in the inventory.
 * @type {(path: string) => Promise<LinkStatus | undefined>}
 */
async function loadStatus(path) {
  try {
    return await getJson(addSelectedTime(path));
  } catch (failure) {
    if (!isUnknownLink(failure)) throw failure;
    return undefined;
  }
}

/** @type {(failure: unknown) => boolean} */
const isUnknownLink = (failure) =>
  failure instanceof ApiError && failure.message.startsWith("the topology has no link");

/** @type {(status: LinkStatus, selectedMs: number | undefined) => Content} */
const createState = (status, selectedMs) => [
  createHalfSection(
    selectedMs === undefined ? "State now" : `State at ${formatTime(selectedMs)}`,
    createElement("p", {}, status.link.health.reason),
    createCaveat(status.open_alarm),
    createElement("p", {}, "Safe to drain: ", describeDrainAdvice(status)),
    createElement(
      "p",
      {},
      "Smallest loss that would be named within 120 s: ",
      status.detectable_loss === undefined
        ? "none is known"
        : `${Number((100 * status.detectable_loss).toPrecision(2))}%`,
      status.detectable_loss_max_age_s
        ? ` (estimated up to ${status.detectable_loss_max_age_s} s earlier)`
        : [],
    ),
    status.routed === false ? createNote("The link is drained.") : [],
    status.open_advisories.map((advisory) =>
      createElement(
        "p",
        {},
        "Advisory ",
        createEventAnchor(advisory),
        `: ${ADVISORY_CAUSES[advisory.cause].advice}`,
      ),
    ),
  ),
  createHalfSection("Position", [
    createPosition(status.link, status.open_alarm ? "bad" : "muted"),
    createSiblings(status.link),
  ]),
];

/** @type {(alarm: AlarmEvent, isOpen: boolean, latestAnchor: Content) => Content} */
const createStoredEvidence = (alarm, isOpen, latestAnchor) => [
  createSection(
    "Evidence when the alarm was raised",
    createNote([
      `${formatSymptom(alarm)} since ${formatOnset(alarm)}, raised ${formatEventTime(alarm)}. `,
      latestAnchor,
    ]),
    isOpen ? [] : createCaveat(alarm),
    alarm.explanation
      ? summarizeExplanation(alarm.explanation)
      : createNote(`${formatEvidence(alarm.evidence)}. No explanation was stored with this alarm.`),
  ),
  alarm.explanation ? createExplanationDetails(alarm.explanation) : [],
];

/** @type {(status: LinkStatus) => Content} */
function createWindowEvidence(status) {
  const { window: line, explanation, open_alarm: alarm } = status;
  if (line === undefined) return [];
  return [
    createSection(
      "Evidence",
      createNote(`Window ending ${formatTime(line.end_ms)}.`),
      explanation
        ? summarizeExplanation(explanation)
        : createElement("p", {}, describeMissingEvidence(status)),
    ),
    explanation ? createExplanationDetails(explanation) : [],
    alarm && !explanation ? createStoredEvidence(alarm, true, []) : [],
  ];
}

/** @type {(status: LinkStatus) => string} */
function describeMissingEvidence(status) {
  if (status.window?.status !== "complete" || status.window.record_count === 0) {
    return "This window lacks the flow records to judge the link.";
  }
  if (status.evidence_expired)
    return "A window's evidence is kept for an hour. That of an alarm is kept for good.";
  return status.open_alarm ||
    status.open_advisories.length > 0 ||
    ["congested", "suspect"].includes(status.link.health.state)
    ? "This window keeps details only for the links with the most evidence."
    : "The detector has no notable evidence about this link.";
}

/** @type {(event: AlarmEvent) => Content[]} */
const createAlarmRow = (event) => [
  formatEventTime(event),
  String(event.sequence),
  describeChange(event),
  event.type === "raised"
    ? createElement(
        "a",
        { href: getPageUrl("link", { id: event.link, sequence: String(event.sequence) }) },
        formatEvidence(event.evidence),
      )
    : [],
];

/** @type {(link: Link, tone: Tone) => HTMLElement} */
function createPosition(link, tone) {
  /** @type {(end: LinkEnd) => HTMLElement} */
  const createEnd = (end) =>
    createElement(
      "div",
      { class: "device" },
      createDeviceAnchor(end.device),
      createElement("p", {}, formatPort(end)),
      createNote([end.role, end.region].filter(Boolean).join(" in ")),
    );
  return createElement(
    "div",
    { class: "position" },
    createEnd(link.a),
    createElement("div", { class: `cable ${tone}` }, `${formatCount(link.speed_gbps)} Gbit/s`),
    createEnd(link.b),
  );
}

/** @type {(link: Link) => Content} */
function createSiblings(link) {
  if (!link.siblings) return [];
  return createElement(
    "p",
    {},
    `Other cables of this ${link.a.role === "host" ? "host" : "bundle"}:`,
    link.siblings.flatMap((id) => [" ", createLinkAnchor(id)]),
  );
}

/** @type {(path: string, sequence: number) => HTMLElement} */
const createSupersedeForm = (path, sequence) =>
  createWriteForm({
    key: `${path} ${sequence}`,
    label: "Supersede the alarm",
    method: "POST",
    path: `${path}/supersede`,
    reason: {
      inputName: "comment",
      maxLength: 2000,
      createBody: (comment) => ({ comment, sequence }),
    },
  });
