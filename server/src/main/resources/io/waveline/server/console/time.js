// The selected time is a parameter of the page's URL, so every link to a page keeps it.

export const WINDOW_MS = 5000;

/** @type {() => [path: string, parameters: URLSearchParams]} */
export function parseLocation() {
  const [path = "", query = ""] = location.hash.slice(1).split("?");
  return [path, new URLSearchParams(query)];
}

/**
 * Returns null for the present. An invalid text is passed on, and the analyzer refuses it.
 * @type {() => string | null}
 */
export function getTimeParameter() {
  const [, parameters] = parseLocation();
  return parameters.get("time_ms") || parameters.get("window_ms") || null;
}

/** @type {() => number | undefined} */
export function getSelectedMs() {
  const text = getTimeParameter() ?? "";
  return /^\d{1,14}$/.test(text) ? Number(text) : undefined;
}

/** @type {(timeMs: number) => boolean} */
export const isUpToSelectedTime = (timeMs) => timeMs <= (getSelectedMs() ?? Infinity);

/** @type {(apiPath: string) => string} */
export function addSelectedTime(apiPath) {
  const time = getTimeParameter();
  if (time === null) return apiPath;
  return `${apiPath}${apiPath.includes("?") ? "&" : "?"}time_ms=${encodeURIComponent(time)}`;
}

/**
 * Returns the URL of a page, by default the open one, at `timeMs` or at present.
 * @type {(timeMs?: number, page?: [path: string, parameters: URLSearchParams]) => string}
 */
export function getTimeUrl(timeMs, [path, parameters] = parseLocation()) {
  parameters.delete("window_ms");
  parameters.delete("time_ms");
  if (timeMs !== undefined) parameters.set("time_ms", String(timeMs));
  return `#${path || "/"}?${parameters}`;
}
