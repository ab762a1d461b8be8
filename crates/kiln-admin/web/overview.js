// The overview page: load, latency, aborts, refusals and nodes by zone.

import { fetchJson } from "./api.js";
import {
  createBadge,
  createCard,
  createElement,
  createMutedText,
  createNotice,
  createTable,
  formatName,
  formatNumber,
  updateChildren,
} from "./dom.js";
import { LATENCY_TARGET_MS } from "./replies.js";

const ZONES = [0, 1, 2];
const RESOURCE_NAMES = {
  rating: "Rating",
  controller_cpu: "Controller CPU",
  gateway_cpu: "Gateway CPU",
  worker_cpu: "Worker CPU",
  log: "Log",
  asr: "Recognition",
  turn_detector: "Turn detection",
  reasoning: "Reasoning",
  tts: "Synthesis",
  tool: "Claims system",
};
/** The server answers from memory, so a longer delay means that it has stopped. */
const REQUEST_TIMEOUT_MS = 4000;
const MAX_SAMPLE_AGE_MS = 10_000;

export async function renderOverview({ startPolling }) {
  const [warnings, tiles, resources, zones] = ["stack warnings", "tiles", "resources", "zones"].map(
    (name) => createElement("div", { class: name }),
  );
  const parkedLink = createElement("a", { href: "#/actions" });
  startPolling(2000, async () => {
    const overview = await fetchJson("overview", undefined, REQUEST_TIMEOUT_MS);
    updateChildren(warnings, listWarnings(overview), createNotice);
    tiles.replaceChildren(...createTiles(overview));
    resources.replaceChildren(createResourceCard(overview));
    zones.replaceChildren(...ZONES.map((zone) => createZone(overview, zone)));
    if (overview.sample_age_ms > MAX_SAMPLE_AGE_MS) {
      throw new Error(`The last sample is ${Math.round(overview.sample_age_ms / 1000)} s old.`);
    }
  });
  startPolling(30_000, async () => {
    const { count, is_partial: isPartial } = await fetchJson("actions/count");
    parkedLink.className = count > 0 ? "badge warning" : "badge";
    parkedLink.textContent = `${count}${isPartial ? "+" : ""} parked`;
  });
  return [createElement("h1", {}, "Overview", parkedLink), warnings, tiles, resources, zones];
}

function listWarnings(overview) {
  const { call_capacity: capacity, ready_call_capacity: readyCapacity } = overview;
  const latest = overview.history.at(-1) ?? {};
  const [bottleneck] = overview.capacity.resources;
  const refusalRate = latest.refusals_per_s || latest.gateway_refusals_per_s;
  return [
    latest.latency_p90_ms > LATENCY_TARGET_MS &&
      `Reply latency is over the ${LATENCY_TARGET_MS} ms goal.`,
    latest.fillers_per_s > latest.turns_per_s && "Callers hear more fillers than replies.",
    latest.active_calls > capacity && `Active calls exceed the rated capacity of ${capacity}.`,
    refusalRate > 0 && "New calls are being refused.",
    latest.shed_count > 0 && "The newest calls are being shed.",
    latest.failure_count > 0 && "Calls are failing.",
    bottleneck?.limit < capacity &&
      `${formatResource(bottleneck.name)} limits the cluster to ${bottleneck.limit} of its rated ${capacity} calls.`,
    readyCapacity < capacity &&
      `The ready controllers are rated for ${readyCapacity} of ${capacity} calls. Further calls use their reserve.`,
    overview.undelivered_call_count > 0 &&
      `Calls that the webhook has not accepted: ${overview.undelivered_call_count}. The console's log has the cause.`,
    ...overview.problems.map(
      ({ kind, subject, detail }) => `${subject}: ${formatName(kind)}: ${detail}`,
    ),
    ...Object.entries(overview.job_errors).map(
      ([job, error]) => `The console's ${job} job failed: ${error}`,
    ),
  ].filter(Boolean);
}

function createTiles({ history, call_capacity: ratedCapacity, call_limit: callLimit }) {
  const latest = history.at(-1) ?? {};
  const capacity = Math.min(ratedCapacity, callLimit);
  const refusalCount = history.reduce((sum, sample) => sum + sample.refusal_count, 0);
  const createTile = (title, field, unit, caption, limit) =>
    createCard(
      title,
      createElement(
        "p",
        { class: `figure ${latest[field] > limit ? "warning" : ""}` },
        formatNumber(latest[field]),
        " ",
        createMutedText(unit),
      ),
      history.length > 0 && createChart(title, history, field, limit),
      createMutedText(caption),
    );
  return [
    createTile(
      "Active calls",
      "active_calls",
      `of ${formatNumber(capacity)}`,
      `${formatNumber(latest.turns_per_s)} turns/s, ${formatNumber(latest.takeovers_per_s)} takeovers/s`,
      capacity,
    ),
    createTile(
      "Reply latency at the controller",
      "latency_p90_ms",
      "ms p90",
      `p50 ${formatNumber(latest.latency_p50_ms)} ms, target ${LATENCY_TARGET_MS} ms`,
      LATENCY_TARGET_MS,
    ),
    createTile("Aborts", "aborts_per_s", "per second", "Reasoning and synthesis requests"),
    createTile(
      "Refusals",
      "refusals_per_s",
      "per second",
      `${formatNumber(refusalCount)} in the chart; ${formatNumber(latest.gateway_refusals_per_s)}/s at gateways, with retries`,
    ),
  ];
}

/** Plots `field` over time, with gaps at nulls and a dashed line at `limit`. */
function createChart(title, history, field, limit) {
  const values = history.map((sample) => sample[field]);
  const peak = Math.max(1, 1.1 * (limit ?? 0), ...values);
  const step = 10 ** Math.floor(Math.log10(peak)) / 2;
  const maximum = step * Math.ceil(peak / step);
  const toX = (sample) => (Date.parse(sample.at) - Date.parse(history[0].at)) / 1000;
  const toY = (value) => 99 - (98 * value) / maximum;
  const commands = values.map((value, index) =>
    value === null
      ? ""
      : `${values[index - 1] == null ? "M" : "L"}${toX(history[index])} ${toY(value)}h0`,
  );
  const width = Math.max(1, toX(history.at(-1)));
  const createScale = (className, labels) =>
    createElement(
      "div",
      { class: `scale ${className}` },
      labels.map((label) => createMutedText(label)),
    );
  return createElement(
    "div",
    { class: "chart" },
    createScale("values", [formatNumber(maximum), "0"]),
    createElement(
      "svg",
      {
        viewBox: `0 0 ${width} 100`,
        preserveAspectRatio: "none",
        role: "img",
        "aria-label": `${title} in the last five minutes`,
      },
      limit > 0 && createElement("line", { x2: width, y1: toY(limit), y2: toY(limit) }),
      createElement("path", { d: commands.join("") }),
    ),
    createScale(
      "times",
      [history[0], history.at(-1)].map(({ at }) => new Date(at).toLocaleTimeString()),
    ),
  );
}

function formatResource(name) {
  return RESOURCE_NAMES[name] ?? name;
}

function createResourceCard({ capacity, history }) {
  const sumSamples = (field) => formatNumber(history.reduce((sum, sample) => sum + sample[field], 0));
  const shortages = capacity.short_without_zone.map(formatResource).join(", ");
  const columns = {
    Resource: ({ name }) => formatResource(name),
    Used: ({ utilization }) => [
      createElement("progress", { value: utilization }),
      ` ${Math.round(100 * utilization)}%`,
    ],
    "Call limit": (room) => [
      formatNumber(room.limit),
      " ",
      room === capacity.resources[0] && createElement("span", { class: "badge" }, "sets the limit"),
    ],
    "Without a zone": (room) => formatNumber(room.limit_without_zone),
  };
  return createCard(
    "Resources",
    createTable(columns, capacity.resources, "No controller is ready."),
    createElement(
      "p",
      {},
      shortages
        ? `After the loss of a zone, the load would exceed the limit of: ${shortages}.`
        : capacity.resources.length > 0 && "The load would fit after the loss of a zone.",
    ),
    createMutedText(
      `${formatNumber(capacity.waiting_calls)} calls waiting. In the last five minutes: ${sumSamples("failure_count")} failed, ${sumSamples("shed_count")} shed.`,
    ),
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
