// Every element is built here, without parsing HTML, so names from input files stay text.

import { getTimeParameter } from "./time.js";

/** @type {(content: Content) => (Node | string)[]} */
const flattenContent = (content) =>
  Array.isArray(content) ? content.flatMap(flattenContent) : [content];

/**
 * @template {Element} T
 * @param {T} element
 * @param {Record<string, string | number>} attributes
 * @param {Content} children
 * @returns {T}
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...flattenContent(children));
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} tag
 * @param {Record<string, string>} attributes
 * @param {Content[]} children
 * @returns {HTMLElementTagNameMap[K]}
 */
export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/** @type {(tag: string, attributes: Record<string, string | number>, ...children: Content[]) => SVGElement} */
export const createSvg = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** @type {(tone: Tone, content: Content) => HTMLElement} */
export const createText = (tone, content) => createElement("span", { class: tone }, content);

/** @type {(content: Content) => HTMLElement} */
export const createNote = (content) => createElement("p", { class: "muted" }, content);

/** @type {(title: string, ...content: Content[]) => HTMLElement} */
export const createSection = (title, ...content) =>
  createElement("section", { "data-key": title }, createElement("h2", {}, title), content);

/** @type {(title: string, ...content: Content[]) => HTMLElement} */
export const createHalfSection = (title, ...content) =>
  fillElement(createSection(title, content), { class: "half" }, []);

/** @type {(figures: [label: string, value: string, tone: Tone][]) => HTMLElement} */
export const createFigures = (figures) =>
  createElement(
    "div",
    { class: "figures" },
    figures.map(([label, value, tone]) =>
      createElement(
        "div",
        { class: "figure" },
        createText("muted", label),
        createElement("strong", { class: tone }, value),
      ),
    ),
  );

export const REFRESH_EVENT = "refresh";

/** @type {() => void} */
export const requestRefresh = () => void dispatchEvent(new Event(REFRESH_EVENT));

/**
 * The page keeps the selected time, unless `parameters` have another.
 * @type {(page: string, parameters: Record<string, string>) => string}
 */
export function getPageUrl(page, parameters) {
  const time = getTimeParameter();
  const query = new URLSearchParams(parameters);
  if (time !== null && !query.has("time_ms")) query.set("time_ms", time);
  return `#/${page}?${query}`;
}

/** @type {(id: string, windowMs?: number) => HTMLElement} */
export const createLinkAnchor = (id, windowMs) =>
  createElement(
    "a",
    {
      href: getPageUrl("link", windowMs === undefined ? { id } : { id, time_ms: String(windowMs) }),
    },
    id,
  );

/** @type {(name: string) => HTMLElement} */
export const createDeviceAnchor = (name) =>
  createElement("a", { href: getPageUrl("device", { name }) }, name);

/** @type {(parts: Content[], separator: string) => Content} */
export const joinContent = (parts, separator) =>
  parts.map((part, index) => (index === 0 ? part : [separator, part]));
