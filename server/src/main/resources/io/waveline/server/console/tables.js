import { createElement, createNote, createText, requestRefresh } from "./elements.js";
import { formatCount } from "./format.js";

export const PAGE_SIZE = 20;

/**
 * The text of a row's first link identifies the row between refreshes.
 * @typedef {Content[]} Row
 */

/** @type {Map<string, number>} */
const pageIndexByTable = new Map();

/** @type {() => void} */
export const resetPaging = () => pageIndexByTable.clear();

/** @type {(header: string[], rows: Row[], emptyText: string) => HTMLElement} */
export function createTable(header, rows, emptyText) {
  if (rows.length === 0) return createNote(emptyText);
  /** @type {(row: Row) => HTMLElement} */
  const createRow = (row) => {
    const cells = row.map((cell, column) =>
      createElement("td", { "data-label": header[column] ?? "" }, createElement("div", {}, cell)),
    );
    const element = createElement("tr", {}, cells);
    element.setAttribute("data-key", element.querySelector("a")?.textContent ?? "");
    return element;
  };
  const headerCells = header.map((name) => createElement("th", {}, name));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createElement("tr", {}, headerCells)),
    createElement("tbody", {}, rows.map(createRow)),
  );
}

/** @type {(tableId: string, rowCount: number, pageSize?: number) => number} */
export function getFirstRowIndex(tableId, rowCount, pageSize = PAGE_SIZE) {
  const lastPageIndex = Math.ceil(rowCount / pageSize) - 1;
  const pageIndex = Math.max(0, Math.min(pageIndexByTable.get(tableId) ?? 0, lastPageIndex));
  pageIndexByTable.set(tableId, pageIndex);
  return pageIndex * pageSize;
}

/** @type {(tableId: string, rowCount: number, pageSize?: number) => Content} */
export function createPager(tableId, rowCount, pageSize = PAGE_SIZE) {
  if (rowCount <= pageSize) return [];
  const start = getFirstRowIndex(tableId, rowCount, pageSize);
  const end = Math.min(rowCount, start + pageSize);
  /** @type {(label: string, step: number, isDisabled: boolean) => HTMLElement} */
  const createButton = (label, step, isDisabled) => {
    const button = createElement(
      "button",
      { type: "button", "aria-label": `${label} page of ${tableId}` },
      label,
    );
    button.disabled = isDisabled;
    button.addEventListener("click", () => {
      pageIndexByTable.set(tableId, (pageIndexByTable.get(tableId) ?? 0) + step);
      requestRefresh();
    });
    return button;
  };
  return createElement(
    "div",
    { class: "pager", "data-key": tableId },
    createButton("Previous", -1, start === 0),
    createText(
      "muted",
      `${formatCount(start + 1)} to ${formatCount(end)} of ${formatCount(rowCount)}`,
    ),
    createButton("Next", 1, end === rowCount),
  );
}

/** @type {(tableId: string, header: string[], rows: Row[], emptyText: string, pageSize?: number) => Content} */
export function createPagedTable(tableId, header, rows, emptyText, pageSize = PAGE_SIZE) {
  const start = getFirstRowIndex(tableId, rows.length, pageSize);
  return [
    createTable(header, rows.slice(start, start + pageSize), emptyText),
    createPager(tableId, rows.length, pageSize),
  ];
}
