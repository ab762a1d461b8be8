// The overview page: load, latency, aborts, refusals and nodes by zone.

import { fetchJson } from "./api.js";
import {
  createBadge,
  createCard,
  createElement,
  createMutedText,
  formatName,
  formatNumber,
} from "./dom.js";

const LATENCY_TARGET_MS = 700;
const ZONES = [0, 1, 2];

export async function renderOverview({ startPolling }) {
  const content = createElement("div", { class: "stack" });
  const parkedLink = createElement("a", { href: "#/actions" });
  startPolling(2000, async () => {
    const overview = await fetchJson("overview");
    content.replaceChildren(
      createElement("div", { class: "tiles" }, createTiles(overview)),
      createElement(
        "div",
        { class: "zones" },
        ZONES.map((zone) => createZone(overview, zone)),
      ),
    );
  });
  startPolling(30_000, async () => {
    const list = await fetchJson("actions?limit=99");
    const isPartial = list.is_truncated || list.unavailable_log_groups.length > 0;
    parkedLink.className = list.actions.length > 0 ? "badge warning" : "badge";
    parkedLink.textContent = `${list.actions.length}${isPartial ? "+" : ""} parked`;
  });
  return [createElement("h1", {}, "Overview", parkedLink), content];
}

function createTiles({ history, call_capacity: capacity }) {
  const latest = history.at(-1) ?? {};
  const createTile = (title, field, unit, caption, limit) =>
    createCard(
      title,
      createElement(
        "p",
        { class: "figure" },
        formatNumber(latest[field]),
        " ",
        createMutedText(unit),
      ),
      createChart(
        title,
        history.map((sample) => sample[field]),
        limit,
      ),
      createMutedText(caption),
    );
  return [
    createTile(
      "Active calls",
      "active_calls",
      `of ${formatNumber(capacity)}`,
      `${formatNumber(latest.turns_per_s)} turns/s`,
      capacity,
    ),
    createTile(
      "Reply latency at the controller",
      "latency_p90_ms",
      "ms p90",
      `p50 ${formatNumber(latest.latency_p50_ms)} ms, target ${LATENCY_TARGET_MS} ms`,
      LATENCY_TARGET_MS,
    ),
    createTile("Aborts", "aborts_per_s", "per second", "Missed speculations and barge-ins"),
    createTile(
      "Refusals",
      "refusals_per_s",
      "per second",
      `${formatNumber(latest.takeovers_per_s)} takeovers/s`,
    ),
  ];
}

/** Plots `values` with gaps at nulls, and a dashed line at `limit`. */
function createChart(title, values, limit) {
  const maximum = 1.15 * Math.max(limit ?? 1, ...values);
  const toY = (value) => 98 - (96 * value) / maximum;
  const commands = values.map((value, index) =>
    value === null ? "" : `${values[index - 1] == null ? "M" : "L"}${index} ${toY(value)}h0`,
  );
  const width = Math.max(1, values.length - 1);
  return createElement(
    "svg",
    {
      class: "chart",
      viewBox: `0 0 ${width} 100`,
      preserveAspectRatio: "none",
      role: "img",
      "aria-label": `${title} in the last five minutes`,
    },
    limit && createElement("line", { x2: width, y1: toY(limit), y2: toY(limit) }),
    createElement("path", { d: commands.join("") }),
  );
}

function createRow(name, caption, share, state) {
  return createElement(
    "tr",
    {},
    [
      name,
      createMutedText(caption),
      Number.isFinite(share) &&
        createElement("progress", { value: share, title: `${Math.round(100 * share)}% in use` }),
      createBadge(state),
    ].map((cell) => createElement("td", {}, cell)),
  );
}

function createNodeRow({ name, state, gauges }) {
  const callCount = gauges.calls_active ?? gauges.log_calls;
  const share =
    "log_disk_quota_bytes" in gauges
      ? gauges.log_disk_used_bytes / gauges.log_disk_quota_bytes
      : callCount / gauges.call_capacity;
  const unit = callCount === 1 ? "call" : "calls";
  return createRow(name, callCount == null ? "" : `${formatNumber(callCount)} ${unit}`, share, state);
}

function createPoolRow(pool) {
  const partialState = pool.ready_count > 0 ? "not_ready" : "down";
  return createRow(
    `${formatName(pool.stage)} workers`,
    `${pool.ready_count} of ${pool.worker_count}`,
    pool.busy_count / pool.slot_count,
    pool.ready_count === pool.worker_count ? "ready" : partialState,
  );
}

function createZone({ nodes, pools }, zone) {
  const isInZone = (item) => item.zone === zone;
  return createCard(
    `Zone ${zone}`,
    createElement(
      "table",
      { class: "nodes" },
      nodes.filter(isInZone).map(createNodeRow),
      pools.filter(isInZone).map(createPoolRow),
    ),
  );
}
