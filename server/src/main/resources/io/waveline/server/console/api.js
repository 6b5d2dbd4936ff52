const TIMEOUT_MS = 10_000;
export const NO_RESPONSE = 0;

/** No response, or one other than 2xx with the node's explanation as its message. */
export class ApiError extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/**
 * @param {string} path after /api/v1/, already encoded
 * @param {RequestInit} [options]
 * @param {number} [timeoutMs]
 * @returns {Promise<string>}
 */
export async function sendRequest(path, options = {}, timeoutMs = TIMEOUT_MS) {
  /** @type {(failure: unknown) => never} */
  const throwUnreachable = (failure) => {
    throw new ApiError(NO_RESPONSE, String(failure));
  };
  // The origin has no user and password, which fetch refuses in a URL.
  const response = await fetch(`${location.origin}/api/v1/${path}`, {
    ...options,
    signal: AbortSignal.timeout(timeoutMs),
  }).catch(throwUnreachable);
  if (!response.ok) {
    const body = await response.json().catch(() => ({}));
    throw new ApiError(response.status, body.error ?? `HTTP status ${response.status}`);
  }
  return response.text().catch(throwUnreachable);
}

/** @type {(failure: unknown) => string} */
export function describeFailure(failure) {
  if (!(failure instanceof ApiError)) {
    console.error(failure);
    return "The console cannot display the analyzer's answer. Reload the page.";
  }
  switch (failure.status) {
    case NO_RESPONSE:
      return "This analyzer does not answer.";
    case 401:
      return "The token is not valid.";
    case 403:
      return `Not allowed: ${failure.message}.`;
    case 404:
      return `Not found: ${failure.message}.`;
    case 503:
      return `This analyzer is not ready: ${failure.message}.`;
    default:
      return failure.status < 500
        ? `The request was refused: ${failure.message}.`
        : "The analyzer failed to answer. Its log has the cause.";
  }
}

/**
 * @template T
 * @param {string} path
 * @returns {Promise<T>}
 */
export async function getJson(path) {
  return JSON.parse(await sendRequest(path));
}

/**
 * @template T
 * @param {string} path
 * @returns {Promise<T[]>}
 */
export async function getJsonLines(path) {
  return (await sendRequest(path))
    .split("\n")
    .filter((line) => line !== "")
    .map((line) => JSON.parse(line));
}
