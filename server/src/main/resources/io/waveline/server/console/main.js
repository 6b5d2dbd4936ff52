import { renderAdvisory } from "./advisory-page.js";
import { describeFailure, getJson } from "./api.js";
import { patchChildren } from "./dom-patch.js";
import { renderDrains } from "./drains.js";
import { createElement, REFRESH_EVENT } from "./elements.js";
import { renderPod } from "./fabric-map.js";
import { renderDevice, renderSearch } from "./fabric-pages.js";
import { formatAge, formatClock } from "./format.js";
import { renderGroup } from "./groups.js";
import { renderHealth } from "./health-page.js";
import { renderLink } from "./link-page.js";
import {
  isAnalyzerDown,
  loadOtherAnalyzers,
  showAnalyzerOutage,
  showMonitoring,
} from "./outage.js";
import { renderOverview } from "./overview-page.js";
import { renderPaths } from "./paths-page.js";
import { resetPaging } from "./tables.js";
import { parseLocation } from "./time.js";
import { openPageAtTypedTime, resetTimeControl, updateTimeControl } from "./time-control.js";

const REFRESH_PERIOD_MS = 5000;

/** @type {Map<string, PageRenderer>} */
const PAGES = new Map([
  ["/link", renderLink],
  ["/advisory", renderAdvisory],
  ["/device", renderDevice],
  ["/paths", renderPaths],
  ["/group", renderGroup],
  ["/pod", renderPod],
  ["/search", renderSearch],
  ["/drains", renderDrains],
  ["/health", renderHealth],
]);

const errorBanner = /** @type {HTMLElement} */ (document.getElementById("error"));
const searchForm = /** @type {HTMLFormElement} */ (document.getElementById("search"));
const page = /** @type {HTMLElement} */ (document.getElementById("page"));
let latestRenderId = 0;
let refreshTimer = 0;
let shownHash = location.hash;
/** @type {number | undefined} */
let updatedMs;

/** @type {(content: Content) => void} */
function showContent(content) {
  patchChildren(page, [...createElement("main", {}, content).childNodes]);
}

/** @type {() => Promise<void>} */
async function renderPage() {
  const renderId = ++latestRenderId;
  clearTimeout(refreshTimer);
  const hash = location.hash;
  const [path, parameters] = parseLocation();
  /** @type {Content | undefined} */
  let content;
  let error = "";
  /** @type {ClusterStatus | undefined} */
  let cluster;
  const analyzersLoaded = loadOtherAnalyzers();
  try {
    cluster = /** @type {ClusterStatus} */ (
      await getJson("cluster").finally(() => analyzersLoaded)
    );
    if (renderId === latestRenderId) {
      showMonitoring(cluster);
      updateTimeControl(cluster);
    }
    content = await (PAGES.get(path) ?? renderOverview)(parameters, cluster);
  } catch (failure) {
    error = describeFailure(failure);
    if (renderId === latestRenderId && !cluster && isAnalyzerDown(failure)) showAnalyzerOutage();
  }
  if (renderId !== latestRenderId) return;
  if (hash !== shownHash) {
    shownHash = hash;
    updatedMs = undefined;
    showContent([]);
    scrollTo(0, 0);
  }
  if (content !== undefined) {
    updatedMs = Date.now();
    showContent(content);
  } else if (updatedMs !== undefined) {
    error += ` This page is from ${formatClock(updatedMs)} UTC, ${formatAge(Date.now() - updatedMs)}.`;
  }
  page.classList.toggle("stale", error !== "");
  errorBanner.textContent = error;
  errorBanner.hidden = error === "";
  refreshTimer = setTimeout(renderPage, REFRESH_PERIOD_MS);
}

searchForm.addEventListener("submit", (event) => {
  event.preventDefault();
  const query = String(new FormData(searchForm).get("query")).trim();
  if (query !== "") openPageAtTypedTime("search", { query });
});
addEventListener("hashchange", () => {
  page.classList.add("stale");
  resetPaging();
  resetTimeControl();
  renderPage();
});
addEventListener(REFRESH_EVENT, renderPage);
// Browsers slow the timers of a hidden tab.
document.addEventListener("visibilitychange", () => document.hidden || renderPage());
resetTimeControl();
await renderPage();
