// The access log of one call, or of the last seven days.

import { fetchJson } from "./api.js";
import { createCard, createElement, createNotice, createTable, formatTime } from "./dom.js";

const COLUMNS = {
  Time: (access) => formatTime(access.at),
  Operator: (access) => access.operator,
  Access: (access) => access.kind,
  Call: ({ call_id: id }) => createElement("a", { href: `#/calls/${id}` }, id),
};

export async function renderAccesses({ parameters }) {
  const list = await fetchJson(`accesses?${parameters}`);
  return [
    createElement("h1", {}, parameters.size > 0 ? "Access log" : "Access log of the last 7 days"),
    list.damaged_objects.map(createNotice),
    createCard(null, createTable(COLUMNS, list.accesses.toReversed(), "No entries.")),
  ];
}
