// Element construction and formatting. Strings become text nodes and are never parsed as HTML.

const SVG_TAGS = new Set(["svg", "path", "line"]);
const STATE_TONES = {
  ready: "good",
  live: "good",
  succeeded: "good",
  parked: "warning",
  draining: "warning",
  not_ready: "warning",
  held: "warning",
  down: "bad",
  rejected: "bad",
};

/** Creates an element. Attributes named `on…` are listeners, and `style` is an object. */
export function createElement(tag, attributes = {}, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (name === "style") Object.assign(element.style, value);
    else if (value !== false && value != null) element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

/** Gives `parent` one child for each item. The child of an unchanged item keeps its focus and input. */
export function updateChildren(parent, items, createChild) {
  for (const [index, item] of items.entries()) {
    const oldChild = parent.children[index];
    const source = JSON.stringify(item);
    if (oldChild?.source === source) continue;
    const child = Object.assign(createChild(item), { source });
    if (oldChild) oldChild.replaceWith(child);
    else parent.append(child);
  }
  while (parent.children.length > items.length) parent.lastChild.remove();
}

/** `columns` maps each heading to a function that creates its cell from a row. */
export function createTable(columns, rows, emptyText) {
  const createRow = (tag, cells) =>
    createElement(
      "tr",
      {},
      cells.map((cell) => createElement(tag, {}, cell)),
    );
  const listCells = (row) => Object.values(columns).map((createCell) => createCell(row));
  if (rows.length === 0) return createMutedText(emptyText);
  return createElement(
    "table",
    {},
    createRow("th", Object.keys(columns)),
    rows.map((row) => createRow("td", listCells(row))),
  );
}

export function createNotice(text) {
  return createElement("p", { class: "notice" }, text);
}

export function createBadge(state) {
  return createElement("span", { class: `badge ${STATE_TONES[state] ?? ""}` }, formatName(state));
}

export function createCard(title, ...children) {
  return createElement(
    "section",
    { class: "card" },
    title && createElement("h2", {}, title),
    children,
  );
}

export function createMutedText(...children) {
  return createElement("span", { class: "muted" }, children);
}

export function createField(label, attributes) {
  return createElement("label", {}, createMutedText(label), createElement("input", attributes));
}

/** Creates a description list of the `[name, value]` rows that have a value. */
export function createDescriptionList(rows, className) {
  const createRow = ([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value));
  return createElement(
    "dl",
    { class: className },
    rows.filter(([, value]) => value).map(createRow),
  );
}

export function createHeardText(playedText, unplayedText) {
  return [
    playedText,
    " ",
    unplayedText && createElement("del", { title: "Not heard" }, unplayedText),
  ];
}

/** Says what a list of calls or actions may lack. */
export function createOmissionNotices({ unavailable_log_groups: groups, damaged_objects }) {
  const text = `Log groups without a reachable quorum: ${groups.join(", ")}. Live calls may be missing.`;
  return [groups.length > 0 && createNotice(text), damaged_objects.map(createNotice)];
}

export const formatName = (name) => name.replaceAll("_", " ");

export const formatTime = (time) =>
  new Date(time).toLocaleString([], { dateStyle: "medium", timeStyle: "long" });

export function formatNumber(value) {
  return value?.toLocaleString([], { maximumFractionDigits: value < 10 ? 1 : 0 }) ?? "–";
}

export function formatOffset(milliseconds) {
  const seconds = Math.floor(milliseconds / 1000);
  return `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
}
