const COUNT_FORMAT = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });
const COMPACT_FORMAT = new Intl.NumberFormat("en", {
  notation: "compact",
  maximumSignificantDigits: 3,
});

/** @type {(value: number) => string} */
export const formatCount = (value) => COUNT_FORMAT.format(value);

/** @type {(value: number) => string} */
export const formatCompact = (value) => COMPACT_FORMAT.format(value);

/** @type {(count: number, singular: string, plural: string) => string} */
export const formatPlural = (count, singular, plural) =>
  `${formatCount(count)} ${count === 1 ? singular : plural}`;

/** For display only: names have no meaning. */
export const compareNames = new Intl.Collator("en", { numeric: true }).compare;

/** @type {(ratio: number) => string} */
export const formatPercent = (ratio) => `${(100 * ratio).toFixed(1)}%`;

/** @type {(bytes: number) => string} */
export const formatMebibytes = (bytes) => `${formatCount(bytes / 2 ** 20)} MiB`;

/** @type {(timeMs: number) => string} */
export const formatClock = (timeMs) => new Date(timeMs).toISOString().slice(11, 19);

/** @type {(timeMs: number) => string} */
export const formatTime = (timeMs) =>
  `${new Date(timeMs).toISOString().slice(0, 10)} ${formatClock(timeMs)} UTC`;

/** @type {(durationMs: number, roundValue?: (value: number) => number) => string} */
export function formatDuration(durationMs, roundValue = Math.round) {
  const seconds = roundValue(durationMs / 1000);
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200
    ? `${roundValue(seconds / 60)} min`
    : `${formatCount(roundValue(seconds / 3600))} h`;
}

/** @type {(ageMs: number) => string} */
export const formatAge = (ageMs) =>
  `${formatDuration(Math.abs(ageMs))} ${ageMs < 0 ? "ahead" : "ago"}`;

/** @type {(evidence: Evidence) => string} */
export const formatEvidence = (evidence) =>
  `${formatCount(evidence.outlier_flows)} of ${formatCount(evidence.flows)} flows slow, ${formatCount(evidence.expected_outlier_flows)} expected`;
