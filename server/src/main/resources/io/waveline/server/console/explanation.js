import { createChart } from "./chart.js";
import {
  createElement,
  createLinkAnchor,
  createNote,
  createSection,
  createText,
  joinContent,
} from "./elements.js";
import {
  formatClock,
  formatCompact,
  formatCount,
  formatEvidence,
  formatPercent,
} from "./format.js";
import { createTable } from "./tables.js";

/** @type {(explanation: Explanation) => Content} */
export const summarizeExplanation = ({
  reason,
  evidence,
  history,
  direction,
  utilization,
  coverage,
}) => [
  createElement("p", { class: "sentence" }, reason),
  createNote(
    `In the chart's ${history.length} windows: ${formatEvidence(evidence)}. Direction: ${direction}. Estimated load ${formatPercent(utilization)}, coverage near the link ${formatPercent(coverage)}.`,
  ),
  createChart(
    history.map((counts) => ({
      timeMs: counts.start_ms,
      barValue: counts.outlier_flows,
      lineValue: counts.expected_outlier_flows,
      tone: "",
      tooltip: `${formatClock(counts.start_ms)}: ${formatEvidence(counts)}`,
    })),
    {
      isLineRatio: false,
      legend:
        "Bars: slow flows in each 5 s window, meaning in the slowest 1% of similar flows. Line: expected on a healthy link.",
    },
  ),
];

/** @type {(explanation: Explanation) => Content} */
export function createExplanationDetails(explanation) {
  /** @type {(path: string[]) => Content} */
  const createPath = (path) =>
    path.length === 0
      ? createText("muted", "not known")
      : joinContent(
          path.map((link) =>
            link === explanation.link
              ? createElement("span", { class: "current" }, link)
              : createLinkAnchor(link),
          ),
          " › ",
        );
  /** @type {(address: string, port: number) => string} */
  const formatSocket = (address, port) =>
    address.includes(":") ? `[${address}]:${port}` : `${address}:${port}`;
  return [
    createSection(
      explanation.status === "alarm"
        ? "Other causes, as of the alarm"
        : "Could it be something else?",
      createTable(
        ["Cause", "Outcome", "Why"],
        explanation.alternatives
          .toSorted((first, second) => Number(first.rejected) - Number(second.rejected))
          .map(({ cause, rejected, detail }) => [
            cause,
            rejected ? "ruled out" : createText("warning", "possible"),
            detail,
          ]),
        "No other cause was tested.",
      ),
    ),
    createSection(
      "Sample slow flows",
      createElement(
        "div",
        { class: "wide" },
        createTable(
          ["Source", "Destination", "Bytes", "Duration", "Data path", "ACK path"],
          explanation.sample_flows.map((flow) => [
            formatSocket(flow.source, flow.source_port),
            formatSocket(flow.destination, flow.destination_port),
            formatCompact(flow.octets),
            `${formatCount(flow.duration_ms)} ms`,
            createPath(flow.path),
            createPath(flow.ack_path),
          ]),
          "This window has no slow flow on the link.",
        ),
      ),
    ),
  ];
}
