// The search page.

import { fetchJson } from "./api.js";
import {
  createBadge,
  createCard,
  createElement,
  createField,
  createMutedText,
  createQuorumNotice,
  formatOffset,
  formatTime,
} from "./dom.js";

const FILTERS = [
  ["Caller", "caller", "search"],
  ["Policy", "label.policy", "search"],
  ["Claim", "label.claim", "search"],
  ["From", "since", "datetime-local"],
  ["Until", "until", "datetime-local"],
];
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
  const query = new URLSearchParams(parameters);
  for (const name of ["since", "until"].filter((name) => query.has(name))) {
    query.set(name, new Date(query.get(name)).toISOString());
  }
  const list = await fetchJson(`calls?${query}`);
  const nextPage = new URLSearchParams(parameters);
  nextPage.set("before", list.next_before);
  return [
    createElement("h1", {}, "Calls"),
    createSearchForm(parameters, reloadPage),
    createQuorumNotice(list.unavailable_log_groups),
    createCard(
      null,
      list.calls.length > 0 ? createTable(list.calls) : createMutedText("No calls match."),
    ),
    list.next_before && createElement("a", { href: `#/calls?${nextPage}` }, "Older calls"),
  ];
}

function createSearchForm(parameters, reloadPage) {
  const onsubmit = (event) => {
    event.preventDefault();
    const entries = [...new FormData(event.target)].map(([name, value]) => [name, value.trim()]);
    history.pushState(
      null,
      "",
      `#/calls?${new URLSearchParams(entries.filter(([, value]) => value))}`,
    );
    reloadPage();
  };
  return createElement(
    "form",
    { class: "row", role: "search", onsubmit },
    FILTERS.map(([label, name, type]) =>
      createField(label, { name, type, value: parameters.get(name) }),
    ),
    createElement("button", { class: "primary" }, "Search"),
  );
}

function createTable(calls) {
  const createRow = (tag, cells) =>
    createElement(
      "tr",
      {},
      cells.map((cell) => createElement(tag, {}, cell)),
    );
  return createElement(
    "table",
    {},
    createRow("th", Object.keys(COLUMNS)),
    calls.map((call) =>
      createRow(
        "td",
        Object.values(COLUMNS).map((createCell) => createCell(call)),
      ),
    ),
  );
}
