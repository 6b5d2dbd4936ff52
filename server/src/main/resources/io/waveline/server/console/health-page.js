import { ApiError, getJson } from "./api.js";
import {
  createDeviceAnchor,
  createElement,
  createFigures,
  createHalfSection,
  createNote,
  createSection,
  createText,
  getPageUrl,
} from "./elements.js";
import {
  formatCount,
  formatDuration,
  formatMebibytes,
  formatPercent,
  formatPlural,
} from "./format.js";
import { createPagedTable, createTable } from "./tables.js";
import { addSelectedTime, getSelectedMs } from "./time.js";
import { loadTimings } from "./timings.js";

/** @type {Record<string, string>} */
const EXPORTER_PROBLEMS = {
  sampling_intervals: "its traffic contradicts its sampling interval",
  impossible_counters: "exports impossible counters",
  missing_fields: "its records lack octets, times, the protocol or the ports",
  flow_times: "its records' times are far from their export time",
  end_times: "gives its records the time of export as their end",
  repeated_records: "exports records twice",
  outbound_flows: "exports none of the flows that leave its rack",
  sequence_numbers: "never changes its sequence number",
  irregular_sequence_numbers: "sends no consecutive sequence numbers",
  undecoded_data: "some of its data cannot be decoded",
  undecoded_counters: "its records have traffic in unsupported counters",
  unknown_sampling: "its sampling interval is unknown",
  missing_flow_keys: "much of its traffic has no readable addresses or ports",
  dropped_samples: "drops sFlow samples",
  long_pauses: "stays silent for more than 12 s",
};

/** @type {PageRenderer} */
export async function renderHealth(_parameters, cluster) {
  /** @type {NodeStatus} */
  const node = await getJson("node");
  const isPast = getSelectedMs() !== undefined;
  /** @type {Monitoring} */
  const monitoring = isPast ? await getJson(addSelectedTime("monitoring")) : cluster.monitoring;
  return [
    createMonitoring(monitoring),
    monitoring.stale
      ? createExporterNote(
          "The exporters' state is unknown, because no recent window is published.",
        )
      : await loadExporterHealth(isPast ? String(monitoring.window_start_ms) : "latest"),
    await loadTimings(cluster),
    createSection(
      `Analyzers of cluster ${cluster.cluster_id}${isPast ? ", at present" : ""}`,
      createNote(
        `A majority is ${cluster.majority_size}. Senders that windows wait for: ${cluster.senders.length}. This is node ${cluster.node_id}: ${formatPlural(node.pipeline.sender_connection_count, "connection", "connections")} from senders, ${node.pipeline.owned_shard_count} shards, ${formatMebibytes(node.pipeline.buffered_bytes)} buffered, ${formatMebibytes(node.pipeline.stored_segment_bytes)} of segments, ${formatMebibytes(node.blob_bytes)} of history${node.blobs_complete ? "" : " (still copying)"}.`,
      ),
      createPagedTable(
        "analyzers",
        ["Id", "Zone", "Role", "State", "Address"],
        cluster.nodes
          .toSorted((first, second) => Number(first.alive) - Number(second.alive))
          .map((member) => [
            String(member.id),
            member.zone,
            member.id === cluster.leader_id ? "leader" : member.voter ? "follower" : "joining",
            member.alive ? createText("good", "alive") : createText("bad", "unreachable"),
            createElement("a", { href: `${member.http_url}/#/health` }, member.http_url),
          ]),
        "",
      ),
    ),
  ];
}

/** @type {(text: string) => HTMLElement} */
const createExporterNote = (text) => createSection("Exporters", createNote(text));

/** @type {(window: string) => Promise<Content>} */
async function loadExporterHealth(window) {
  try {
    /** @type {Verdict} */
    const verdict = await getJson(`windows/${window}`);
    return verdict.window.skipped || verdict.window.failure
      ? createExporterNote(
          "The exporters' state is unknown, because the records of this window were not analyzed.",
        )
      : createExporterHealth(verdict);
  } catch (failure) {
    if (!(failure instanceof ApiError && failure.status === 404)) throw failure;
    return createExporterNote("The exporters' details are kept for an hour.");
  }
}

/** @type {(monitoring: Monitoring) => Content} */
const createMonitoring = ({ monitored_link_count, link_count, gaps }) =>
  createSection(
    "Monitoring",
    createElement(
      "p",
      {},
      `A fault can be named on ${formatCount(monitored_link_count)} of ${formatCount(link_count)} links by an alarm.${monitored_link_count < link_count ? " On the others, it gets at most an advisory." : ""}`,
    ),
    createTable(
      ["Gap", "Links", "Remedy", "Examples"],
      gaps.map((gap) => [
        gap.summary,
        formatCount(gap.link_count),
        gap.remedy,
        gap.subjects.join(", "),
      ]),
      "There is no gap.",
    ),
  );

/** @type {(verdict: Verdict) => Content} */
function createExporterHealth({ window: line, exporters, details: { diagnostics } }) {
  /** @type {(label: string, count: number) => [string, string, Tone]} */
  const describeProblem = (label, count) => [label, formatCount(count), count > 0 ? "warning" : ""];
  /** @type {(exporter: Exporter) => Content} */
  const describeExporter = ({ device, address }) =>
    device === undefined ? address : createDeviceAnchor(device);
  return [
    createFigures([
      ["Exporters reporting", formatCount(exporters.reporting_count), ""],
      describeProblem("Losing records", exporters.lossy_count),
      describeProblem("Silent", exporters.silent_count),
      describeProblem("Never seen", exporters.never_seen_count),
      describeProblem("Not in the inventory", exporters.unknown_count),
      describeProblem("Contradicting routes", diagnostics.contradiction_count),
    ]),
    createHalfSection(
      "Exporters that need attention, worst first",
      createPagedTable(
        "exporters",
        ["Exporter", "Problem"],
        [
          ...exporters.lossy.map((exporter) => [
            describeExporter(exporter),
            exporter.silent_ms > 0
              ? `silent for ${formatDuration(exporter.silent_ms)}`
              : `${formatCount(exporter.missing_record_count)} records missing, ${formatCount(exporter.record_count)} received`,
          ]),
          ...diagnostics.contradictions.map(({ device, share }) => [
            createDeviceAnchor(device),
            `${formatPercent(share)} of its records contradict its routes or hash`,
          ]),
          ...[...(exporters.input_problems ?? []), ...(diagnostics.input_problems ?? [])].flatMap(
            ({ kind, subjects }) => {
              const problem = EXPORTER_PROBLEMS[kind];
              return problem === undefined
                ? []
                : subjects.map(({ name }) => [
                    createElement("a", { href: getPageUrl("search", { query: name }) }, name),
                    problem,
                  ]);
            },
          ),
          ...exporters.unknown.map((exporter) => [
            describeExporter(exporter),
            "not in the inventory",
          ]),
          ...exporters.never_seen.map((device) => [
            createDeviceAnchor(device),
            "has never exported",
          ]),
        ],
        "None in this window.",
      ),
    ),
    createHalfSection(
      "Records of this window",
      diagnostics.warming_up
        ? createElement(
            "p",
            { class: "warning" },
            "The detector is still learning its baseline and raises no alarm.",
          )
        : [],
      createTable(
        ["Use", "Records"],
        Object.entries(diagnostics.records).map(([use, count]) => [
          use.replaceAll("_", " "),
          formatCount(count),
        ]),
        "",
      ),
      createNote(
        `Links with too few records: ${line.status === "complete" && line.record_count > 0 ? formatCount(diagnostics.uncovered_link_count) : "unknown in this window"}. Exporters with a long active timeout: ${formatCount(diagnostics.long_timeout_count)}. “waveline doctor” lists them.`,
      ),
    ),
  ];
}
