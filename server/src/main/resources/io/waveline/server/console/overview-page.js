import { getJson, getJsonLines } from "./api.js";
import { createChart } from "./chart.js";
import { loadOpenDrainSection } from "./drains.js";
import {
  createElement,
  createFigures,
  createHalfSection,
  createLinkAnchor,
  createNote,
  createSection,
  getPageUrl,
} from "./elements.js";
import {
  createFeedRow,
  createOpenAdvisoryTable,
  createOpenAlarmTable,
  FEED_HEADER,
  replaceDrainAdvice,
} from "./events.js";
import { createFabricMap } from "./fabric-map.js";
import { createFindingTable, listCongestion, listSuspects } from "./findings.js";
import {
  formatAge,
  formatClock,
  formatCompact,
  formatCount,
  formatPercent,
  formatTime,
} from "./format.js";
import { createGroupSection } from "./groups.js";
import { loadMaintenanceSection } from "./maintenance.js";
import { createPager, createTable, getFirstRowIndex, PAGE_SIZE } from "./tables.js";
import { addSelectedTime, getSelectedMs, WINDOW_MS } from "./time.js";

const TIMELINE_WINDOW_COUNT = 240;
const FINDING_WINDOW_COUNT = 60;
const MAX_LAG_MS = 30_000;

/** @type {Overview} */
const EMPTY_OVERVIEW = {
  pods: [],
  groups: [],
  alarms: [],
  advisories: [],
  maintenance: [],
  alarm_windows_ms: [],
  alarm_event_count: 0,
  advisory_event_count: 0,
};

/** @type {PageRenderer} */
export async function renderOverview(_parameters, cluster) {
  const selectedMs = getSelectedMs() ?? null;
  const lastMs = selectedMs ?? cluster.last_window?.start_ms ?? 0;
  /** @type {[WindowLine[], Overview, Content]} */
  const [loaded, overview, drainSection] = await Promise.all([
    getJsonLines(
      `windows?limit=${TIMELINE_WINDOW_COUNT}&from_ms=${lastMs - TIMELINE_WINDOW_COUNT * WINDOW_MS + 1}`,
    ),
    cluster.has_topology ? getJson(addSelectedTime("overview")) : EMPTY_OVERVIEW,
    cluster.has_topology ? loadOpenDrainSection(cluster) : [],
  ]);
  /** @type {[AlarmEvent[], AlarmEvent[], AdvisoryEvent[]]} */
  const [openAlarms, events, advisoryEvents] = await Promise.all([
    replaceDrainAdvice(overview.alarms, cluster),
    loadFeedPage("alarms", overview.alarm_event_count),
    loadFeedPage("advisories", overview.advisory_event_count),
  ]);
  const openAdvisories = overview.advisories;
  const timeSuffix = selectedMs === null ? "" : ` at ${formatTime(selectedMs)}`;
  const windows = loaded.filter((line) => line.start_ms <= lastMs);
  const latestFirst = windows.slice(-FINDING_WINDOW_COUNT).reverse();
  const period =
    selectedMs === null && !(cluster.monitoring.stale && cluster.last_window)
      ? "in the last 5 minutes"
      : `in the 5 minutes up to ${formatTime(selectedMs ?? lastMs + WINDOW_MS)}`;
  const reportedLinks = new Set([
    ...openAlarms.map((alarm) => alarm.link),
    ...openAdvisories.flatMap((advisory) => advisory.links),
  ]);

  const [suspectTable, congestionTable] = await Promise.all([
    createFindingTable("suspects", latestFirst, (line) => listSuspects(line, reportedLinks)),
    createFindingTable("congestion", latestFirst, listCongestion),
  ]);
  return [
    selectedMs === null
      ? createSummary(cluster, openAlarms.length, openAdvisories.length)
      : createElement("h1", {}, `Overview${timeSuffix}`),
    createSection("Fabric", createFabricMap(overview.pods)),
    createGroupSection(overview),
    createSection(`Open alarms${timeSuffix}`, createOpenAlarmTable(openAlarms)),
    drainSection,
    cluster.muted_links.length === 0 || selectedMs !== null
      ? []
      : createSection(
          "Muted links",
          createNote("An operator closed their alarms, and they have not recovered."),
          createTable(
            ["Link", "Raised again at", "Comment"],
            cluster.muted_links.map((muted) => [
              createLinkAnchor(muted.link),
              formatTime(muted.until_ms),
              createElement("span", { class: "comment" }, muted.comment),
            ]),
            "",
          ),
        ),
    createSection(`Open advisories${timeSuffix}`, createOpenAdvisoryTable(openAdvisories)),
    await loadMaintenanceSection(overview.maintenance),
    createSection("Windows", createTimeline(windows, new Set(overview.alarm_windows_ms))),
    createHalfSection(`Suspects ${period}`, suspectTable),
    createHalfSection(
      `Congestion ${period}`,
      congestionTable,
      createNote("The order of a link's ends is not the direction of its load."),
    ),
    createFeedSection("Alarm history", "alarms", events, overview.alarm_event_count),
    createFeedSection(
      "Advisory history",
      "advisories",
      advisoryEvents,
      overview.advisory_event_count,
    ),
  ];
}

/**
 * @template E
 * @param {string} feed
 * @param {number} eventCount
 * @returns {Promise<E[]>} the selected page of the feed, latest first
 */
async function loadFeedPage(feed, eventCount) {
  const endIndex = eventCount - getFirstRowIndex(feed, eventCount);
  const limit = Math.min(PAGE_SIZE, endIndex);
  return (
    await getJsonLines(`${feed}?describe=true&skip=${endIndex - limit}&limit=${limit}`)
  ).reverse();
}

/** @type {(title: string, feed: string, events: (AlarmEvent | AdvisoryEvent)[], eventCount: number) => HTMLElement} */
const createFeedSection = (title, feed, events, eventCount) =>
  createSection(
    title,
    createTable(FEED_HEADER, events.map(createFeedRow), "None."),
    createPager(feed, eventCount),
  );

/** @type {(cluster: ClusterStatus, openCount: number, advisoryCount: number) => HTMLElement} */
function createSummary(cluster, openCount, advisoryCount) {
  const latest = cluster.monitoring.stale ? undefined : cluster.last_window;
  const expiredRegions = cluster.expired_route_feeds.map((feed) => feed.region || "the fabric");
  const aliveCount = cluster.nodes.filter((node) => node.alive).length;
  /** @type {(timeMs: number | undefined) => [string, Tone]} */
  const describeAge = (timeMs) =>
    timeMs === undefined
      ? ["None yet", "warning"]
      : [formatAge(Date.now() - timeMs), Date.now() - timeMs > MAX_LAG_MS ? "warning" : ""];
  return createFigures([
    [
      "Open alarms",
      String(openCount),
      openCount > 0 ? "bad" : cluster.monitoring.status === "ok" ? "good" : "",
    ],
    ["Open advisories", String(advisoryCount), advisoryCount > 0 ? "warning" : ""],
    ["Latest window", ...describeAge(cluster.last_window?.end_ms)],
    expiredRegions.length === 0
      ? ["Route watermark", ...describeAge(cluster.routing_watermark_ms)]
      : ["Routes unknown in", expiredRegions.join(", "), "warning"],
    [
      "Coverage",
      latest ? formatPercent(latest.coverage) : "Unknown",
      latest?.status === "complete" ? "" : "warning",
    ],
    [
      "Links monitored",
      formatPercent(cluster.monitoring.monitored_share),
      cluster.monitoring.status === "ok" ? "" : "warning",
    ],
    ["Records/s", latest ? formatCompact((1000 * latest.record_count) / WINDOW_MS) : "Unknown", ""],
    [
      "Analyzers alive",
      `${aliveCount} of ${cluster.nodes.length}`,
      aliveCount < cluster.nodes.length ? "warning" : "",
    ],
  ]);
}

/** @type {(windows: WindowLine[], raisedMs: Set<number>) => HTMLElement} */
function createTimeline(windows, raisedMs) {
  return createChart(
    windows.map((line) => ({
      timeMs: line.start_ms,
      barValue: line.record_count,
      lineValue: line.coverage,
      tone: raisedMs.has(line.start_ms) ? "bad" : line.status === "complete" ? "" : "warning",
      tooltip: `${formatClock(line.start_ms)}: ${formatCount(line.record_count)} records, ${line.status}, coverage ${formatPercent(line.coverage)}`,
      url: getPageUrl("", { time_ms: String(line.start_ms) }),
    })),
    {
      isLineRatio: true,
      legend:
        "Bars: records in each 5 s window; amber is incomplete, red raised an alarm. Line: coverage. Times are UTC.",
    },
  );
}
