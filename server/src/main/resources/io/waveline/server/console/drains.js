import { getJson, getJsonLines } from "./api.js";
import { createElement, createLinkAnchor, createNote, createSection } from "./elements.js";
import { formatTime } from "./format.js";
import { createWriteForm } from "./forms.js";
import { describeEnd } from "./links.js";
import { createPagedTable, createTable } from "./tables.js";
import { addSelectedTime, getSelectedMs, getTimeParameter, WINDOW_MS } from "./time.js";

/** @type {Record<Drain["state"], Tone>} */
const STATE_TONES = {
  pending: "muted",
  granted: "warning",
  drained: "warning",
  returned: "warning",
  verified: "good",
  still_faulty: "bad",
  unverified: "warning",
  refused: "muted",
  expired: "muted",
  released: "muted",
};

/** @type {Record<DrainOutcome["result"], Tone>} */
const RESULT_TONES = {
  recovered: "good",
  improved: "warning",
  not_helped: "bad",
  inconclusive: "muted",
};

/** @type {(drain: Drain) => boolean} */
const isOpen = ({ state }) => ["pending", "granted", "drained", "returned"].includes(state);

/** @type {(drain: Drain) => boolean} */
const isUndoAdvised = (drain) => drain.state === "drained" && drain.outcome?.undo_advised === true;

/**
 * Returns the selected time on the wall clock, which drains use, or Infinity for the present. In a
 * replay, that is when the selected window was published.
 * @type {(cluster: ClusterStatus) => Promise<number>}
 */
async function loadClockMs({ replay }) {
  const timeMs = getSelectedMs();
  if (timeMs === undefined || !replay) return timeMs ?? Infinity;
  /** @type {WindowLine[]} */
  const [line] = await getJsonLines(`windows?limit=1&from_ms=${timeMs - (timeMs % WINDOW_MS)}`);
  return line?.published_ms ?? Infinity;
}

/** @type {(drains: Drain[], clockMs: number) => Drain[]} */
const selectOpenDrains = (drains, clockMs) =>
  drains.filter(
    (drain) => drain.requested_ms <= clockMs && (isOpen(drain) || drain.updated_ms > clockMs),
  );

/**
 * Returns the latest change first, after the drains that should be undone.
 * @type {(query: string) => Promise<Drain[]>}
 */
const loadDrains = async (query) =>
  (await getJsonLines(`drains?${query}`))
    .reverse()
    .sort((first, second) => Number(isUndoAdvised(second)) - Number(isUndoAdvised(first)));

/** @type {(label: string, tone: Tone) => HTMLElement} */
const createLabel = (label, tone) =>
  createElement("span", { class: `badge ${tone}` }, label.replace("_", " "));

/** @type {(drain: Drain) => Content} */
const describeState = ({ state, detail, expires_ms }) => [
  createLabel(state, STATE_TONES[state]),
  state === "granted" && expires_ms !== undefined
    ? createElement(
        "strong",
        {},
        expires_ms > Date.now()
          ? ` Drain it before ${formatTime(expires_ms)}.`
          : " The grant has expired, so do not drain it.",
      )
    : [],
  ` ${detail}`,
];

/** @type {(tableId: string, drains: Drain[], emptyText: string) => Content} */
const createDrainTable = (tableId, drains, emptyText) =>
  createPagedTable(
    tableId,
    ["Link", "Where", "Request", "State now", "Effect"],
    drains.map((drain) => [
      createLinkAnchor(drain.link),
      drain.location ? [describeEnd(drain.location.a), describeEnd(drain.location.b)] : [],
      [
        formatTime(drain.requested_ms),
        createElement("div", { class: "muted comment" }, `${drain.id}: ${drain.reason}`),
      ],
      describeState(drain),
      drain.outcome
        ? [
            createLabel(drain.outcome.result, RESULT_TONES[drain.outcome.result]),
            ` ${drain.outcome.summary}`,
          ]
        : [],
    ]),
    emptyText,
  );

/** @type {(drains: Drain[]) => HTMLElement} */
function createOpenSection(drains) {
  const timeMs = getSelectedMs();
  return createSection(
    timeMs === undefined ? "Open drains" : `Open drains at ${formatTime(timeMs)}`,
    createDrainTable("open drains", drains, "No open drains."),
  );
}

/**
 * Returns nothing if no drain is open.
 * @type {(cluster: ClusterStatus) => Promise<Content>}
 */
export async function loadOpenDrainSection(cluster) {
  const drains = selectOpenDrains(
    await loadDrains(`open=${getSelectedMs() === undefined}`),
    await loadClockMs(cluster),
  );
  return drains.length > 0 ? createOpenSection(drains) : [];
}

/** @type {(link: string, cluster: ClusterStatus) => Promise<Content>} */
export async function loadLinkDrainSection(link, cluster) {
  const clockMs = await loadClockMs(cluster);
  const drains = (await loadDrains(`link=${encodeURIComponent(link)}`)).filter(
    (drain) => drain.requested_ms <= clockMs,
  );
  return createSection(
    "Drains of this link",
    createDrainTable("drains", drains, "None."),
    getSelectedMs() === undefined ? createAction(link, drains.find(isOpen)) : [],
  );
}

/** @type {(link: string, open: Drain | undefined) => Content} */
function createAction(link, open) {
  if (open === undefined) return createRequestForm(link);
  return open.state === "pending"
    ? createElement("p", { role: "status" }, `Still waiting for the decision on ${open.id}.`)
    : createReleaseForm(open);
}

/** @type {(link: string) => Content} */
const createRequestForm = (link) => [
  createWriteForm({
    key: `request ${link}`,
    label: "Request a drain",
    method: "POST",
    path: "drains",
    reason: { inputName: "reason", maxLength: 1000, createBody: (reason) => ({ link, reason }) },
  }),
  createNote(
    "The decision takes up to 45 s, or longer in a new cluster. Waveline never changes a switch: after a grant, you or your automation drain the link.",
  ),
];

/** @type {(drain: Drain) => Content} */
const createReleaseForm = ({ id }) => [
  createWriteForm({
    key: `release ${id}`,
    label: "Release the drain",
    method: "DELETE",
    path: `drains/${encodeURIComponent(id)}`,
  }),
  createNote("Release it only if the link will not be drained, or stays out of service for good."),
];

/** @type {(budget: DrainBudget) => HTMLElement} */
const createBudgetSection = (budget) =>
  createSection(
    "Budget now",
    budget.suspended_until_ms === undefined
      ? []
      : createElement(
          "p",
          { class: "warning" },
          `After a restore, nothing is granted until ${formatTime(budget.suspended_until_ms)} or until the budget is set.`,
        ),
    createTable(
      ["Region", "Grants in the last hour"],
      Object.entries(budget.recent_grants).map(([region, grantCount]) => [
        region || "No region",
        `${grantCount} of ${budget.regions[region] ?? budget.grants_per_hour}`,
      ]),
      "",
    ),
  );

/** @type {PageRenderer} */
export async function renderDrains(_parameters, cluster) {
  // The analyzer refuses a time that is not published, as it does for the other pages.
  if (getTimeParameter() !== null) await getJson(addSelectedTime("monitoring"));
  /** @type {[Drain[], DrainBudget, number]} */
  const [drains, budget, clockMs] = await Promise.all([
    loadDrains(""),
    getJson("drain-budget"),
    loadClockMs(cluster),
  ]);
  return [
    createElement("h1", {}, "Drains"),
    createOpenSection(selectOpenDrains(drains, clockMs)),
    createBudgetSection(budget),
    createSection(
      "Refused and ended drains",
      createDrainTable(
        "ended drains",
        drains.filter((drain) => !isOpen(drain) && drain.updated_ms <= clockMs),
        "None. Request a drain on its link's page.",
      ),
    ),
  ];
}
