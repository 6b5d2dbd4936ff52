import { ApiError, NO_RESPONSE } from "./api.js";
import { patchChildren } from "./dom-patch.js";
import { createElement, joinContent } from "./elements.js";
import { formatPercent, formatTime } from "./format.js";
import { getSelectedMs } from "./time.js";

/** An unready analyzer answers 503, and a proxy in front of a stopped one 502 or 504. */
const OUTAGE_STATUSES = [NO_RESPONSE, 502, 503, 504];
const ANALYZERS_TIMEOUT_MS = 2000;

const banner = /** @type {HTMLElement} */ (document.getElementById("monitoring"));

/**
 * The latest list is kept for when this analyzer no longer answers.
 * @type {Analyzer[]}
 */
let otherAnalyzers = [];

/** @type {() => Promise<void>} */
export async function loadOtherAnalyzers() {
  otherAnalyzers = await fetch(`${location.origin}/console/analyzers`, {
    signal: AbortSignal.timeout(ANALYZERS_TIMEOUT_MS),
  })
    .then((response) => (response.ok ? response.json() : otherAnalyzers))
    .catch(() => otherAnalyzers);
}

/** @type {(failure: unknown) => boolean} */
export const isAnalyzerDown = (failure) =>
  failure instanceof ApiError && OUTAGE_STATUSES.includes(failure.status);

/** @type {() => Content} */
function listOtherAnalyzers() {
  const anchors = otherAnalyzers.map(({ id, zone, http_url }) =>
    createElement(
      "a",
      { href: `${http_url}/${location.hash}` },
      zone === "default" ? `analyzer ${id}` : `analyzer ${id} in ${zone}`,
    ),
  );
  return anchors.length === 0 ? [] : [" Open this page on ", joinContent(anchors, ", "), "."];
}

/**
 * The status is always that of the present, which it says if another time is selected.
 * @type {(title: string, tone: Tone, content: Content) => void}
 */
function showBanner(title, tone, content) {
  const timeMs = getSelectedMs();
  const prefix = timeMs === undefined || title === "" ? "" : "Now: ";
  document.title = `${prefix}${title}Waveline${timeMs === undefined ? "" : ` at ${formatTime(timeMs)}`}`;
  banner.hidden = tone === "";
  banner.classList.toggle("degraded", tone === "warning");
  patchChildren(banner, [...createElement("p", {}, prefix, content).childNodes]);
}

/** @type {() => void} */
export const showAnalyzerOutage = () =>
  showBanner("Monitoring stopped – ", "bad", [
    otherAnalyzers.length === 0
      ? "Monitoring has stopped. No alarm is raised until this analyzer returns."
      : "Monitoring has stopped on this analyzer. If the others say the same, no alarm is raised.",
    listOtherAnalyzers(),
  ]);

/** @type {(cluster: ClusterStatus) => void} */
export function showMonitoring({ monitoring, open_alarm_count, last_window }) {
  const alarmCount = open_alarm_count > 0 ? `(${open_alarm_count}) ` : "";
  const cause = [
    `${monitoring.gaps[0]?.summary}. `,
    createElement(
      "a",
      { href: "#/health" },
      getSelectedMs() === undefined ? "Details" : "Details of the present",
    ),
    ".",
  ];
  if (monitoring.status === "ok") {
    showBanner(
      alarmCount && getSelectedMs() !== undefined ? `${alarmCount}– ` : alarmCount,
      "",
      [],
    );
  } else if (monitoring.status === "degraded") {
    showBanner(`${alarmCount}Monitoring degraded – `, "warning", [
      `Only ${formatPercent(monitoring.monitored_share)} of the links are monitored: `,
      cause,
    ]);
  } else {
    const isStarting = last_window === undefined || monitoring.gaps[0]?.cause === "warm_up";
    const state = isStarting ? "not started" : "stopped";
    showBanner(`${alarmCount}Monitoring ${state} – `, "bad", [
      `Monitoring has ${state}. No link is monitored: `,
      cause,
      listOtherAnalyzers(),
    ]);
  }
}
