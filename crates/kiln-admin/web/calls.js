// The search page.

import { fetchJson } from "./api.js";
import {
  createBadge,
  createCard,
  createElement,
  createField,
  createMutedText,
  createNotice,
  createOmissionNotices,
  createTable,
  formatOffset,
  formatTime,
} from "./dom.js";

const FILTERS = [
  ["Caller", "caller", "search"],
  ["Policy", "label.policy", "search"],
  ["Claim", "label.claim", "search"],
  ["Call id", "id", "search"],
  ["From", "since", "datetime-local"],
  ["Until", "until", "datetime-local"],
];
/** A link holds instants, with an exclusive end. The form shows local minutes, both inclusive. */
const TIME_OFFSETS_MS = { since: 0, until: 60_000 };
const COLUMNS = {
  Started: (call) =>
    createElement("a", { href: `#/calls/${call.id}` }, formatTime(call.started_at)),
  Caller: (call) => call.caller,
  Labels: (call) =>
    Object.entries(call.labels).map(([key, value]) => [createMutedText(key), ` ${value} `]),
  Length: (call) => formatOffset(call.duration_ms),
  Turns: (call) => call.turn_count,
  State: (call) => [createBadge(call.state), " ", call.has_parked_action && createBadge("parked")],
};

export async function renderCalls({ parameters, reloadPage }) {
  return [
    createElement("h1", {}, "Calls"),
    createSearchForm(parameters, reloadPage),
    await fetchResults(parameters).catch((error) => createNotice(error.message)),
  ];
}

/** `parameters` has one `before` for each page so far, so that the newer pages can be found again. */
async function fetchResults(parameters) {
  if (Date.parse(parameters.get("since")) >= Date.parse(parameters.get("until"))) {
    throw new Error("From must not be later than Until.");
  }
  const cursors = parameters.getAll("before");
  const buildQuery = (cursors) =>
    new URLSearchParams([
      ...[...parameters].filter(([name]) => name !== "before"),
      ...cursors.map((cursor) => ["before", cursor]),
    ]);
  const createPageLink = (label, cursors) =>
    createElement("a", { href: `#/calls?${buildQuery(cursors)}` }, label);
  const list = await fetchJson(`calls?${buildQuery(cursors.slice(-1))}`);
  return [
    createOmissionNotices(list),
    createCard(null, createTable(COLUMNS, list.calls, "No calls match.")),
    createElement(
      "p",
      { class: "row" },
      cursors.length > 0 && createPageLink("Newer calls", cursors.slice(0, -1)),
      list.next_before && createPageLink("Older calls", [...cursors, list.next_before]),
    ),
  ];
}

function toFieldValue(name, value) {
  if (!(name in TIME_OFFSETS_MS)) return value;
  const time = new Date(Date.parse(value) - TIME_OFFSETS_MS[name]);
  return new Date(time - 60_000 * time.getTimezoneOffset()).toJSON()?.slice(0, 16);
}

function toParameterValue(name, value) {
  return name in TIME_OFFSETS_MS
    ? new Date(Date.parse(value) + TIME_OFFSETS_MS[name]).toJSON()
    : value.trim();
}

function createSearchForm(parameters, reloadPage) {
  const { timeZone } = Intl.DateTimeFormat().resolvedOptions();
  const onsubmit = (event) => {
    event.preventDefault();
    const entries = [...new FormData(event.target)]
      .filter(([, value]) => value.trim())
      .map(([name, value]) => [name, toParameterValue(name, value)]);
    history.pushState(null, "", `#/calls?${new URLSearchParams(entries)}`);
    reloadPage();
  };
  return createElement(
    "form",
    { class: "row", role: "search", onsubmit },
    FILTERS.map(([label, name, type]) =>
      createField(name in TIME_OFFSETS_MS ? `${label} (${timeZone})` : label, {
        name,
        type,
        value: toFieldValue(name, parameters.get(name)),
      }),
    ),
    createElement("button", { class: "primary" }, "Search"),
  );
}
