import { getJson } from "./api.js";
import {
  createDeviceAnchor,
  createElement,
  createNote,
  createText,
  getPageUrl,
} from "./elements.js";
import { formatEvidence, formatTime } from "./format.js";
import { describeEnd, formatRegions } from "./links.js";
import { createPagedTable } from "./tables.js";
import { getSelectedMs } from "./time.js";

/** @type {Record<string, string>} */
const SYMPTOMS = {
  loss: "Packet loss",
  latency: "Added latency",
  reduced_rate: "Reduced rate",
  blackhole: "Blackholed flows",
  flapping: "Flapping",
};

/** @type {Record<AdvisoryEvent["cause"], { name: string, advice: string }>} */
export const ADVISORY_CAUSES = {
  suspected_fault: {
    name: "Suspected link fault",
    advice:
      "A fault is the most probable cause, but a full queue or the host could give similar records. Check the port's errors, discards and load before you drain the link.",
  },
  host_or_link: {
    name: "Host or its link",
    advice:
      "Check that the host is up and not rate-limited, then the switch port's state and error counters. Between switches, check the port's load.",
  },
  link_set: {
    name: "One of several links",
    advice:
      "These links carry the same flows. Compare their error counters, or drain one at a time.",
  },
  switch: {
    name: "Switch",
    advice:
      "Many links of this switch are impaired. Check its logs and line cards before you drain any link.",
  },
  incomplete_window: {
    name: "Link, in an incomplete window",
    advice:
      "Records are missing elsewhere, so no alarm can be raised. Check the link's counters, and the exporters on the health page.",
  },
};

const PRECISION_FORMAT = new Intl.NumberFormat("en", {
  style: "percent",
  maximumSignificantDigits: 2,
});

export const FEED_HEADER = ["Time", "Subject", "Where", "Event", "Evidence"];

/** @type {(safe: boolean | undefined) => [text: string, tone: Tone]} */
export const describeDrainSafety = (safe) =>
  safe === undefined ? ["Unknown", "muted"] : safe ? ["Yes", "good"] : ["No", "bad"];

/** @type {(event: FeedEvent) => string} */
export const formatSymptom = (event) => SYMPTOMS[event.symptom ?? ""] ?? "Slow flows";

/** @type {(event: AlarmEvent | AdvisoryEvent) => Content} */
export function describePrecision(event) {
  if ("link" in event) {
    const url = getPageUrl("link", { id: event.link, sequence: String(event.sequence) });
    return createElement("a", { href: url }, "See its tests");
  }
  if (event.confirmed) return "Confirmed";
  return event.precision === undefined
    ? createText("muted", "not measured")
    : [event.precision.at_40_faults, event.precision.at_150_faults]
        .map((share) => PRECISION_FORMAT.format(share))
        .join(" to ");
}

/** @type {() => HTMLElement} */
const createPrecisionNote = () =>
  createNote(
    "Certainty is the share of such advisories that had a link fault in simulations, for a fabric with 40 to 150 faults a week. Alarms and confirmed advisories state the tests that they have passed.",
  );

/** @type {(event: FeedEvent) => string} */
export const formatOnset = (event) => formatTime(event.onset_ms ?? event.window.start_ms);

/**
 * An operator's action belongs to no window.
 * @type {(event: FeedEvent) => string}
 */
export const formatEventTime = (event) =>
  formatTime(event.reason === "operator" ? event.published_ms : event.window.end_ms);

/** @type {(event: AlarmEvent | AdvisoryEvent) => HTMLElement} */
export const createEventAnchor = (event) =>
  "link" in event
    ? createElement(
        "a",
        {
          href: getPageUrl("link", {
            id: event.link,
            sequence: String(event.supersedes ?? event.sequence),
          }),
        },
        event.link,
      )
    : createElement(
        "a",
        { href: getPageUrl("advisory", { offset: String(event.offset) }) },
        event.id,
      );

/** @type {(event: AlarmEvent | AdvisoryEvent) => Content} */
function describeLocation(event) {
  const [link] = event.locations ?? [];
  if (link === undefined) return createText("muted", "not in the inventory");
  if ("link" in event || event.links.length === 1)
    return [describeEnd(link.a), describeEnd(link.b)];
  return event.device === undefined
    ? [describeEnd(link.a), describeEnd(link.b), `and ${event.links.length - 1} more`]
    : [`${event.links.length} links of `, createDeviceAnchor(event.device)];
}

/** @type {(event: FeedEvent) => string} */
const formatEventRegions = (event) => [...new Set(event.locations?.map(formatRegions))].join(", ");

/** @type {(event: FeedEvent) => Content} */
export const describeChange = (event) =>
  event.type === "raised"
    ? createText(
        "link" in event ? "bad" : "warning",
        `raised: ${formatSymptom(event).toLowerCase()}`,
      )
    : [
        `superseded: ${event.reason}`,
        event.comment === undefined
          ? []
          : createElement("span", { class: "muted comment" }, ` (${event.comment})`),
      ];

/** @type {(event: AlarmEvent | AdvisoryEvent) => Content[]} */
export const createFeedRow = (event) => [
  formatEventTime(event),
  createEventAnchor(event),
  describeLocation(event),
  describeChange(event),
  event.type === "raised" ? formatEvidence(event.evidence) : [],
];

/**
 * @template {AlarmEvent | AdvisoryEvent} E
 * @param {"alarms" | "advisories"} feed
 * @param {E[]} events
 * @param {string} lastHeader
 * @param {(event: E) => Content} createLastCell
 * @returns {Content}
 */
const createOpenTable = (feed, events, lastHeader, createLastCell) => [
  createPagedTable(
    `open ${feed}`,
    [
      feed === "alarms" ? "Link" : "Advisory",
      "Where",
      "Region",
      "Symptom",
      "Since",
      "Certainty",
      lastHeader,
    ],
    events.map((event) => [
      createEventAnchor(event),
      describeLocation(event),
      formatEventRegions(event),
      formatSymptom(event),
      formatOnset(event),
      describePrecision(event),
      createLastCell(event),
    ]),
    `No open ${feed}.`,
  ),
  events.length === 0 ? [] : createPrecisionNote(),
];

/** @type {(alarm: { safe_to_drain?: boolean, drain_reason?: string }) => Content} */
export function describeDrainAdvice({ safe_to_drain, drain_reason }) {
  const [text, tone] = describeDrainSafety(safe_to_drain);
  return [createElement("strong", { class: tone }, `${text}.`), ` ${drain_reason ?? ""}`];
}

/** @type {(alarm: AlarmEvent | undefined) => Content} */
export const createCaveat = (alarm) =>
  alarm?.caveat === undefined
    ? []
    : createElement("p", { class: "warning" }, `Caveat: ${alarm.caveat}`);

const MAX_ADVICE_REQUEST_COUNT = 40;

/**
 * An alarm's own drain advice predates later alarms and load, so the latest verdict's replaces it.
 * @type {(alarms: AlarmEvent[], cluster: ClusterStatus) => Promise<AlarmEvent[]>}
 */
export async function replaceDrainAdvice(alarms, cluster) {
  const obstacle =
    getSelectedMs() !== undefined
      ? "Drain advice is given only for the present."
      : cluster.monitoring.stale
        ? "No recent window is published."
        : undefined;
  /** @type {Verdict | undefined} */
  const verdict = obstacle || alarms.length === 0 ? undefined : await getJson("windows/latest");
  let requestCount = 0;
  return Promise.all(
    alarms.map(async (alarm) => {
      const explained = verdict?.details.links.find(({ link }) => link === alarm.link);
      /** @type {{ safe_to_drain?: boolean, drain_reason?: string } | undefined} */
      let latest = explained;
      // A verdict does not count the granted drains, but the link's status does.
      if (verdict !== undefined && alarm.locations?.length && explained?.safe_to_drain !== false) {
        latest =
          requestCount++ < MAX_ADVICE_REQUEST_COUNT
            ? await getJson(`links/${encodeURIComponent(alarm.link)}`)
            : undefined;
        latest = latest?.safe_to_drain ? (explained ?? latest) : latest;
      }
      return {
        ...alarm,
        safe_to_drain: latest?.safe_to_drain,
        drain_reason: obstacle ?? latest?.drain_reason ?? "See the link's page.",
      };
    }),
  );
}

/** @type {(alarms: AlarmEvent[]) => Content} */
export const createOpenAlarmTable = (alarms) =>
  createOpenTable("alarms", alarms, "Safe to drain now", (alarm) => [
    describeDrainAdvice(alarm),
    createCaveat(alarm),
  ]);

/** @type {(advisories: AdvisoryEvent[]) => Content} */
export const createOpenAdvisoryTable = (advisories) =>
  createOpenTable("advisories", advisories, "At fault", ({ cause }) => ADVISORY_CAUSES[cause].name);
