import { ApiError, describeFailure, getJson, getJsonLines, sendRequest } from "./api.js";
import {
  createDeviceAnchor,
  createElement,
  createHalfSection,
  createLinkAnchor,
  createNote,
  createSection,
  getPageUrl,
  requestRefresh,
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
import { createBadge, formatPort } from "./links.js";
import { createPagedTable } from "./tables.js";

/** @type {PageRenderer} */
export async function renderLink(parameters) {
  const id = parameters.get("id") ?? "";
  const path = `links/${encodeURIComponent(id)}`;
  const windowMs = parameters.get("window_ms");
  /** @type {[LinkStatus | undefined, AlarmEvent[]]} */
  const [status, events] = await Promise.all([
    loadStatus(path, windowMs),
    getJsonLines(`${path}/alarms`),
  ]);
  const selected = events.find((event) => String(event.sequence) === parameters.get("sequence"));
  const latestAnchor = createElement(
    "a",
    { href: getPageUrl("link", { id }) },
    "Show the latest window",
  );
  const last = events.at(-1);
  return [
    createElement("h1", {}, `Link ${id} `, status ? createBadge(status.link.health) : []),
    status ? createState(status, windowMs) : createNote("This link is no longer in the inventory."),
    selected
      ? createStoredEvidence(
          selected,
          selected.sequence === status?.open_alarm?.sequence,
          latestAnchor,
        )
      : status
        ? createWindowEvidence(status, windowMs, latestAnchor)
        : [],
    createSection(
      "Alarms of this link",
      createPagedTable(
        "alarms",
        ["Time", "Sequence", "Event", "Evidence"],
        events.toReversed().map(createAlarmRow),
        "None.",
      ),
      last?.type === "raised"
        ? [
            createSupersedeForm(path, last.sequence),
            createNote(
              "A superseded alarm is raised again in 60 minutes, unless the link recovers or is drained.",
            ),
          ]
        : [],
    ),
  ];
}

/**
 * Falls back to the latest window if `windowMs` has expired. Returns nothing for an unknown link.
 * @type {(path: string, windowMs: string | null) => Promise<LinkStatus | undefined>}
 */
async function loadStatus(path, windowMs) {
  try {
    return await getJson(
      windowMs === null ? path : `${path}?window_ms=${encodeURIComponent(windowMs)}`,
    );
  } catch (failure) {
    if (!(failure instanceof ApiError && failure.status === 404)) throw failure;
    return windowMs === null ? undefined : loadStatus(path, null);
  }
}

/** @type {(status: LinkStatus, windowMs: string | null) => Content} */
const createState = (status, windowMs) => [
  createHalfSection(
    status.window && String(status.window.start_ms) === windowMs
      ? `State at ${formatTime(status.window.end_ms)}`
      : "State now",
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

/** @type {(status: LinkStatus, windowMs: string | null, latestAnchor: HTMLElement) => Content} */
function createWindowEvidence(status, windowMs, latestAnchor) {
  const { window: line, explanation, open_alarm: alarm } = status;
  if (line === undefined) return [];
  const selection =
    String(line.start_ms) === windowMs
      ? latestAnchor
      : "The requested window's detail has expired; this is the latest.";
  return [
    createSection(
      "Evidence",
      createNote([
        `Window ending ${formatTime(line.end_ms)}. `,
        windowMs === null ? [] : selection,
      ]),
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
  return status.open_alarm || status.open_advisories.length > 0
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
function createSupersedeForm(path, sequence) {
  const comment = createElement("input", {
    name: "comment",
    required: "",
    maxlength: "2000",
    placeholder: "Reason",
    "aria-label": "Reason",
  });
  const token = createElement("input", {
    type: "password",
    name: "token",
    autocomplete: "off",
    pattern: " *[!-~]* *",
    placeholder: "Write token, unless signed in with it",
    "aria-label": "Write token",
  });
  const outcome = createElement("span", { class: "bad", role: "status" });
  const form = createElement(
    "form",
    { "data-key": `${path} ${sequence}` },
    comment,
    location.protocol === "https:" ? token : [],
    createElement("button", { type: "submit" }, "Supersede the alarm"),
    outcome,
  );
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    if (comment.value.trim() === "") {
      outcome.textContent = "Enter a reason.";
      return;
    }
    try {
      await sendRequest(`${path}/supersede`, {
        method: "POST",
        headers: token.value === "" ? {} : { Authorization: `Bearer ${token.value.trim()}` },
        // Without this, a wrong token opens the browser's sign-in dialog.
        credentials: token.value === "" ? "same-origin" : "omit",
        body: JSON.stringify({ comment: comment.value, sequence }),
      });
      requestRefresh();
    } catch (failure) {
      outcome.textContent = describeFailure(failure);
    }
  });
  return form;
}
