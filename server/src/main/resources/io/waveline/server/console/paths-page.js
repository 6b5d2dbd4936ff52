import { ApiError, describeFailure, getJson } from "./api.js";
import { createElement, createLinkAnchor, createNote, createSection } from "./elements.js";
import { createFeedRow, FEED_HEADER } from "./events.js";
import { formatPercent, formatTime } from "./format.js";
import { compareStates, describeEnd, describeHealth } from "./links.js";
import { createPathDiagram } from "./path-diagram.js";
import { createPagedTable, createTable } from "./tables.js";
import { addSelectedTime, getTimeUrl } from "./time.js";
import { openPageAtTypedTime } from "./time-control.js";

/** @type {Record<PathReport["conclusion"], Tone>} */
const CONCLUSION_TONES = {
  fault: "bad",
  no_route: "bad",
  possible_fault: "warning",
  congestion: "warning",
  unknown: "",
  no_fault: "good",
};
const NAMING_DEADLINE_MS = 120_000;

/** @type {PageRenderer} */
export async function renderPaths(parameters, cluster) {
  const hosts = {
    source: parameters.get("source") ?? "",
    destination: parameters.get("destination") ?? "",
  };
  /** @type {(...content: Content[]) => HTMLElement} */
  const createQuestion = (...content) =>
    createSection("Was it the network?", createHostForm(hosts), content);
  if (hosts.source === "" || hosts.destination === "") {
    return createQuestion(
      createNote(
        "Enter two hosts, by name or address, and select the time of the complaint above.",
      ),
    );
  }
  /** @type {PathReport} */
  let report;
  try {
    report = await getJson(addSelectedTime(`paths/report?${new URLSearchParams(hosts)}`));
  } catch (failure) {
    // The form stays, so that the operator can correct it.
    if (!(failure instanceof ApiError && [400, 404].includes(failure.status))) throw failure;
    return createQuestion(
      createElement("p", { class: "bad", role: "alert" }, describeFailure(failure)),
    );
  }
  return [
    createQuestion(describeConclusion(report, cluster)),
    report.paths.links.length === 0 ? [] : createDetails(report),
  ];
}

/** @type {(report: PathReport, cluster: ClusterStatus) => Content} */
function describeConclusion({ conclusion, summary, paths }, cluster) {
  const isRecent = (cluster.last_window?.end_ms ?? 0) - paths.time_ms < NAMING_DEADLINE_MS;
  return [
    createElement("p", { class: `conclusion ${CONCLUSION_TONES[conclusion]}` }, summary),
    createNote([
      `Between ${paths.source} and ${paths.destination}, at ${formatTime(paths.time_ms)}.`,
      isRecent && conclusion !== "fault"
        ? " A fault that began in the last 2 minutes may not be named yet."
        : "",
    ]),
  ];
}

/** @type {(report: PathReport) => Content} */
const createDetails = ({ paths, nearby_events }) => [
  createSection("Paths in both directions", createPathDiagram(paths.links)),
  createSection(
    "Events of these links within 30 minutes",
    createTable(
      FEED_HEADER,
      nearby_events
        .toSorted((first, second) => second.window.start_ms - first.window.start_ms)
        .map((event) => {
          const [time = "", ...cells] = createFeedRow(event);
          // The time of an operator's action is not that of its window.
          const href = getTimeUrl(event.window.end_ms);
          return [
            event.reason === "operator" ? time : createElement("a", { href }, time),
            ...cells,
          ];
        }),
      "None.",
    ),
  ),
  createSection(
    "Links, worst first",
    createPagedTable(
      "links",
      ["Link", "From", "To", "Forward", "Reverse", "State"],
      paths.links
        .toSorted(compareStates)
        .map((link) => [
          createLinkAnchor(link.link),
          describeEnd(link.from),
          describeEnd(link.to),
          formatPercent(link.forward_share),
          formatPercent(link.reverse_share),
          describeHealth(link),
        ]),
      "",
    ),
    createNote(
      `Forward is the link's share of the flows from ${paths.source}, and reverse of those from ${paths.destination}, if every hash spreads evenly.`,
    ),
  ),
];

/** @type {(hosts: { source: string, destination: string }) => HTMLElement} */
function createHostForm(hosts) {
  /** @type {(name: keyof typeof hosts, label: string) => HTMLInputElement} */
  const createInput = (name, label) =>
    createElement("input", {
      name,
      value: hosts[name],
      required: "",
      autocapitalize: "off",
      placeholder: label,
      "aria-label": label,
    });
  const source = createInput("source", "Source host or address");
  const destination = createInput("destination", "Destination host or address");
  const form = createElement(
    "form",
    { "data-key": JSON.stringify(hosts), "data-parameters": "" },
    source,
    destination,
    createElement("button", { type: "submit" }, "Show the paths"),
  );
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    openPageAtTypedTime("paths", {
      source: source.value.trim(),
      destination: destination.value.trim(),
    });
  });
  return form;
}
