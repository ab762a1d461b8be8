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

export function createQuorumNotice(groups) {
  const text = `Log groups without a reachable quorum: ${groups.join(", ")}. Live calls may be missing.`;
  return groups.length > 0 && createElement("p", { class: "notice" }, text);
}

export const formatName = (name) => name.replaceAll("_", " ");

export const formatTime = (time) =>
  new Date(time).toLocaleString([], { dateStyle: "medium", timeStyle: "medium" });

export function formatNumber(value) {
  return value?.toLocaleString([], { maximumFractionDigits: value < 10 ? 1 : 0 }) ?? "–";
}

export function formatOffset(milliseconds) {
  const seconds = Math.floor(milliseconds / 1000);
  return `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
}
