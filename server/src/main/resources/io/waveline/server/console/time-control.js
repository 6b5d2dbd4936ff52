import { patchChildren } from "./dom-patch.js";
import { createElement, getPageUrl } from "./elements.js";
import { formatAge, formatTime } from "./format.js";
import { getSelectedMs, getTimeUrl, parseLocation } from "./time.js";

const form = /** @type {HTMLFormElement} */ (document.getElementById("time"));
const input = /** @type {HTMLInputElement} */ (form.elements.namedItem("time"));
const banner = /** @type {HTMLElement} */ (document.getElementById("past"));

const DAY_MS = 86_400_000;
/** @type {Record<string, number>} */
const UNIT_MS = { s: 1000, m: 60_000, h: 3_600_000, d: DAY_MS };
const AGE = /^(\d+)\s*(s|sec|seconds?|m|min|minutes?|h|hours?|d|days?)(?: ago)?$/;
const TIME =
  /^(?:(\d{4}-\d\d-\d\d)[ T])?(\d\d:\d\d(?::\d\d(?:\.\d+)?)?) ?(?:UTC|Z|([+-]\d\d:\d\d))?$/;

/** The end of the latest window, which differs from the clock during an outage or a replay. */
let latestMs = Date.now();
let isReplay = false;

/** @type {() => number} */
const getPresentMs = () => (isReplay ? latestMs : Date.now());

/**
 * Returns NaN for an invalid text. A time without a date is its latest occurrence.
 * @type {(text: string) => number}
 */
function parseTime(text) {
  const [, count, unit = ""] = AGE.exec(text) ?? [];
  if (count) return getPresentMs() - Number(count) * (UNIT_MS[unit.charAt(0)] ?? 0);
  if (/^\d{13}$/.test(text)) return Number(text);
  const [, date, clock, offset = "Z"] = TIME.exec(text) ?? [];
  // Date.parse moves the days beyond a month's end into the next month.
  if (date !== undefined && new Date(date).getUTCDate() !== Number(date.slice(8)))
    return Number.NaN;
  const timeMs = Date.parse(`${date ?? "1970-01-01"}T${clock}${offset}`);
  if (date !== undefined) return timeMs;
  return timeMs + Math.floor((getPresentMs() - timeMs) / DAY_MS) * DAY_MS;
}

/** @type {() => string} */
function formatSelectedTime() {
  const timeMs = getSelectedMs();
  return timeMs === undefined ? "" : formatTime(timeMs);
}

/**
 * Returns the time in the field, whether or not it was submitted, and undefined for the present.
 * For an invalid text, it shows the error and returns NaN.
 * @type {() => number | undefined}
 */
function readTypedMs() {
  const text = input.value.trim();
  if (text === formatSelectedTime()) return getSelectedMs();
  const timeMs = text === "" ? undefined : parseTime(text);
  if (Number.isNaN(timeMs)) {
    input.setCustomValidity("Enter an age such as 10m, or a time such as 2027-01-07 15:00 in UTC.");
    input.reportValidity();
  }
  return timeMs;
}

/**
 * Opens a page at the time in the field, unless that is invalid.
 * @type {(page: string, parameters: Record<string, string>) => void}
 */
export function openPageAtTypedTime(page, parameters) {
  const timeMs = readTypedMs();
  if (Number.isNaN(timeMs)) return;
  location.hash = getTimeUrl(timeMs, [`/${page}`, new URLSearchParams(parameters)]);
}

/**
 * Keeps what is typed into a form of the page's parameters.
 * @type {(timeMs: number | undefined) => void}
 */
function selectTime(timeMs) {
  if (Number.isNaN(timeMs)) return;
  const [path, parameters] = parseLocation();
  for (const field of document.querySelectorAll("form[data-parameters] input")) {
    const { name, value } = /** @type {HTMLInputElement} */ (field);
    parameters.set(name, value.trim());
  }
  location.hash = getTimeUrl(timeMs, [path, parameters]);
}

/** @type {() => void} */
export function resetTimeControl() {
  input.value = formatSelectedTime();
  input.setCustomValidity("");
  for (const anchor of document.querySelectorAll("header a")) {
    const [page = ""] = (anchor.getAttribute("href") ?? "").slice(2).split("?");
    anchor.setAttribute("href", getPageUrl(page, {}));
  }
  showSelectedTime();
}

/** @type {(cluster: ClusterStatus) => void} */
export function updateTimeControl(cluster) {
  latestMs = cluster.last_window?.end_ms ?? Date.now();
  isReplay = cluster.replay;
  showSelectedTime();
}

/** @type {() => void} */
function showSelectedTime() {
  const timeMs = getSelectedMs();
  banner.hidden = timeMs === undefined;
  if (timeMs === undefined) return;
  patchChildren(banner, [
    new Text(
      `Showing ${formatTime(timeMs)}, ${formatAge(getPresentMs() - timeMs)}${isReplay ? " in the replay" : ""}. `,
    ),
    createElement("a", { href: getTimeUrl() }, "Show the present"),
  ]);
}

input.addEventListener("input", () => input.setCustomValidity(""));
form.addEventListener("submit", (event) => {
  event.preventDefault();
  selectTime(readTypedMs());
});
for (const button of form.querySelectorAll("button")) {
  button.addEventListener("click", () => {
    const timeMs = (readTypedMs() ?? latestMs) + Number(button.value);
    selectTime(timeMs >= latestMs ? undefined : timeMs);
  });
}
