import { getJson } from "./api.js";
import { createElement, createNote, createSection, getPageUrl } from "./elements.js";
import { compareNames, formatCount, formatPlural } from "./format.js";
import { createEventSections } from "./groups.js";
import { STATE_TONES } from "./links.js";
import { addSelectedTime } from "./time.js";

/** With more, a tile has its name only as a tooltip. */
const MAX_LABELED_POD_COUNT = 24;

/** @type {(pod: { name: string, region: string, core: boolean }) => string} */
const formatPod = ({ name, region, core }) =>
  core ? `Core of ${region || "the fabric"}` : `Pod of ${name}`;

/** @type {(title: string, tiles: HTMLElement[]) => HTMLElement} */
const createTileGroup = (title, tiles) =>
  createElement(
    "div",
    { "data-key": title },
    createElement("h3", {}, title),
    createElement("div", { class: "tiles" }, tiles),
  );

/** @type {(pods: PodSummary[]) => Content} */
export function createFabricMap(pods) {
  const sorted = pods.toSorted(
    (first, second) =>
      compareNames(first.region, second.region) ||
      Number(second.core) - Number(first.core) ||
      compareNames(first.name, second.name),
  );
  const hasLabels = pods.length <= MAX_LABELED_POD_COUNT;
  return [
    createElement(
      "div",
      { class: "regions" },
      [...Map.groupBy(sorted, ({ region }) => region)].map(([region, regionPods]) =>
        createTileGroup(
          region,
          regionPods.map((pod) => createPodTile(pod, hasLabels)),
        ),
      ),
    ),
    createNote(
      "Each tile is a pod or a region's core; open it to see its switches. Red counts alarms, and amber advisories. A link between a pod and its core counts for the pod. Dashed: under half of its links are monitored.",
    ),
  ];
}

/** @type {(pod: PodSummary, hasLabel: boolean) => HTMLElement} */
function createPodTile(pod, hasLabel) {
  const count = pod.alarm_count || pod.advisory_count;
  const description = `${formatPod(pod)}: ${formatPlural(pod.alarm_count, "alarm", "alarms")}, ${formatPlural(pod.advisory_count, "advisory", "advisories")}, ${formatCount(pod.monitored_link_count)} of ${formatCount(pod.link_count)} links monitored`;
  const tile = createElement(
    "a",
    {
      class: "tile",
      href: getPageUrl("pod", { name: pod.name }),
      title: description,
      "aria-label": description,
      "data-key": pod.name,
    },
    pod.core ? "Core" : hasLabel ? formatPod(pod) : [],
    count === 0 ? [] : createElement("strong", {}, String(count)),
  );
  if (count > 0) tile.classList.add(pod.alarm_count > 0 ? "bad" : "warning");
  tile.classList.toggle("unmonitored", 2 * pod.monitored_link_count < pod.link_count);
  return tile;
}

/** @type {PageRenderer} */
export async function renderPod(parameters, cluster) {
  /** @type {[Pod, Overview]} */
  const [pod, overview] = await Promise.all([
    getJson(addSelectedTime(`devices/${encodeURIComponent(parameters.get("name") ?? "")}/pod`)),
    getJson(addSelectedTime("overview")),
  ]);
  const names = new Set(pod.switches.map(({ name }) => name));
  /** @type {(event: FeedEvent) => boolean} */
  const isInPod = ({ locations = [] }) =>
    locations.some(({ a, b }) => names.has(a.device) || names.has(b.device));
  const tiers = Map.groupBy(
    pod.switches.toSorted(
      (first, second) => second.tier - first.tier || compareNames(first.name, second.name),
    ),
    ({ tier }) => tier,
  );
  return [
    createElement(
      "h1",
      {},
      pod.core || !pod.region ? formatPod(pod) : `${formatPod(pod)} in ${pod.region}`,
    ),
    createSection(
      "Switches",
      [...tiers.values()].map((switches) =>
        createTileGroup(
          [...new Set(switches.map(({ role }) => role))].join(", "),
          switches.map(createSwitchTile),
        ),
      ),
      createNote(
        "A switch has the state of its worst link. Red: alarm or silent. Amber: advisory, suspect or congested. Dashed: not monitored.",
      ),
    ),
    await createEventSections(overview, cluster, isInPod),
  ];
}

/** @type {(device: Device) => HTMLElement} */
function createSwitchTile({ name, health }) {
  const tone = STATE_TONES[health.state];
  return createElement(
    "a",
    {
      class: `tile ${tone === "muted" ? "unmonitored" : tone}`,
      href: getPageUrl("device", { name }),
      title: `${health.state}. ${health.reason}`,
      "data-key": name,
    },
    name,
  );
}
