import { getJsonLines } from "./api.js";
import { createFigures, createNote, createSection } from "./elements.js";
import { formatPercent, formatTime } from "./format.js";
import { createTable } from "./tables.js";

const SLOWEST_WINDOW_COUNT = 5;
const LISTED_STAGE_COUNT = 3;

/** Below this headroom, a small rise of the load causes a backlog. */
const LOW_HEADROOM_RATIO = 0.2;

/** @type {(durationMs: number) => string} */
const formatSeconds = (durationMs) => `${(durationMs / 1000).toFixed(2)} s`;

/** @type {(timing: WindowTiming) => string} */
const formatLongestStages = ({ stages }) =>
  stages
    .toSorted((first, second) => second.duration_ms - first.duration_ms)
    .slice(0, LISTED_STAGE_COUNT)
    .map(
      ({ name, duration_ms, waited_for }) =>
        `${name.replaceAll("_", " ")} ${formatSeconds(duration_ms)}${waited_for === undefined ? "" : ` for ${waited_for}`}`,
    )
    .join(", ");

/** @type {(headroom: Headroom) => Content} */
const createHeadroomFigures = ({ ratio, step_ms, owner_work_ms, delay_ms }) =>
  createFigures([
    [
      "Headroom",
      ratio > 0 ? formatPercent(ratio) : "none",
      ratio <= 0 ? "bad" : ratio < LOW_HEADROOM_RATIO ? "warning" : "",
    ],
    ["Step, of each 5 s", formatSeconds(step_ms), ""],
    ["Busiest analyzer's records, of each 5 s", formatSeconds(owner_work_ms), ""],
    ["Watermark to publication", formatSeconds(delay_ms), ""],
  ]);

/**
 * Returns the cluster's present headroom and its slowest windows.
 *
 * @type {(cluster: ClusterStatus) => Promise<Content>}
 */
export async function loadTimings({ headroom, monitoring }) {
  /** @type {WindowTiming[]} */
  const slowest = await getJsonLines(`timings?slowest=true&limit=${SLOWEST_WINDOW_COUNT}`);
  return createSection(
    "Speed of the analysis, at present",
    headroom === undefined || monitoring.stale
      ? createNote("The headroom is unknown, because no recent window has stage times.")
      : createHeadroomFigures(headroom),
    createTable(
      ["Slowest windows", "Delay", "Localizer", "Longest stages"],
      slowest.map((timing) => [
        formatTime(timing.start_ms),
        formatSeconds(timing.delay_ms),
        String(timing.localizer_id),
        formatLongestStages(timing),
      ]),
      "No window has stage times.",
    ),
  );
}
