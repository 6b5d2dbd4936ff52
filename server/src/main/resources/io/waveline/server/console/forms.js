import { ApiError, describeFailure, NO_RESPONSE, sendRequest } from "./api.js";
import { createElement, requestRefresh } from "./elements.js";
import { formatClock } from "./format.js";

/** The decision on a drain takes up to 25 s. */
const WRITE_TIMEOUT_MS = 30_000;

/**
 * @typedef {object} WriteAction
 * @property {string} key changes with anything that the request depends on
 * @property {string} label
 * @property {string} method
 * @property {string} path
 * @property {{ inputName: string, maxLength: number, createBody: (reason: string) => object }} [reason]
 */

/**
 * The text stays until the next request, so it says nothing about the analyzer's present state.
 * @type {(failure: unknown) => string}
 */
function describeWriteFailure(failure) {
  if (!(failure instanceof ApiError && [NO_RESPONSE, 503].includes(failure.status))) {
    return describeFailure(failure);
  }
  const cause = failure.status === NO_RESPONSE ? "" : ` (${failure.message})`;
  return `The request was not confirmed by ${formatClock(Date.now())} UTC${cause}. It may still take effect.`;
}

/** @type {(action: WriteAction) => HTMLElement} */
export function createWriteForm({ key, label, method, path, reason }) {
  const reasonInput = createElement("input", {
    name: reason?.inputName ?? "",
    required: "",
    maxlength: String(reason?.maxLength),
    placeholder: `Reason to ${label.toLowerCase()}`,
    "aria-label": `Reason to ${label.toLowerCase()}`,
  });
  const token = createElement("input", {
    type: "password",
    name: "token",
    autocomplete: "off",
    pattern: " *[!-~]* *",
    placeholder: "Write token, unless signed in with it",
    "aria-label": "Write token",
  });
  const button = createElement("button", { type: "submit" }, label);
  const outcome = createElement("span", { class: "bad", role: "status" });
  const form = createElement(
    "form",
    { "data-key": key },
    reason ? reasonInput : [],
    location.protocol === "https:" ? token : [],
    button,
    outcome,
  );
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    if (reason && reasonInput.value.trim() === "") {
      outcome.textContent = "Enter a reason.";
      return;
    }
    outcome.textContent = "";
    button.disabled = true;
    try {
      await sendRequest(
        path,
        {
          method,
          headers: token.value === "" ? {} : { Authorization: `Bearer ${token.value.trim()}` },
          // Without this, a wrong token opens the browser's sign-in dialog.
          credentials: token.value === "" ? "same-origin" : "omit",
          body: reason ? JSON.stringify(reason.createBody(reasonInput.value)) : null,
        },
        WRITE_TIMEOUT_MS,
      );
    } catch (failure) {
      outcome.textContent = describeWriteFailure(failure);
    }
    requestRefresh();
    button.disabled = false;
  });
  return form;
}
