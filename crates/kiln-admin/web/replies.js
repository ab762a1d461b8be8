// The table of each reply's latency and where the time went.

import { createElement, createTable, formatOffset } from "./dom.js";

export const LATENCY_TARGET_MS = 700;
const SLOW_ANSWER_MS = 3000;
const STAGE_NAMES = {
  asr: "Recognition",
  turn_detector: "Detector",
  wait: "Wait",
  reasoning: "Reasoning",
  tts: "Synthesis",
  noise: "Noise",
  log: "Log",
  delivery: "Delivery",
};
const WAIT_REASONS = {
  score: "The detector's score",
  missing_score: "The detector gave no score",
  unfinished_number: "The number seemed unfinished",
  unfinished_clause: "The last word cannot end a sentence",
  context: "The words or earlier pauses outweighed the score",
  gap: "The line had a gap",
  keypad: "More keys might follow",
  timer: "A fixed timer",
};

export function describeWait({ wait_reason: reason, confidence }) {
  return reason && `${WAIT_REASONS[reason]}; ${Math.round(100 * confidence)}% likely finished`;
}

function createLatencyBadge(latencyMs, limitMs) {
  const tone = latencyMs > limitMs ? "warning" : "good";
  return createElement("span", { class: `badge ${tone}` }, `${latencyMs} ms`);
}

export function createReplyTable(replies) {
  const sumStage = (reply, name) =>
    reply.stages
      .filter(({ stage }) => stage === name)
      .reduce((sum, span) => sum + span.end_ms - span.start_ms, null);
  const stageColumns = Object.entries(STAGE_NAMES).map(([name, title]) => [
    title,
    (reply) => sumStage(reply, name) ?? "–",
  ]);
  const columns = {
    Turn: (reply) => `${reply.turn} at ${formatOffset(reply.start_ms)}`,
    Latency: (reply) => createLatencyBadge(reply.latency_ms, LATENCY_TARGET_MS),
    Cause: (reply) => STAGE_NAMES[reply.cause],
    ...Object.fromEntries(stageColumns),
    "Tool's result": ({ answer_ms: answerMs }) =>
      answerMs === null ? "–" : createLatencyBadge(answerMs, SLOW_ANSWER_MS),
    "Reason for the wait": describeWait,
  };
  return createTable(columns, replies, "No replies.");
}
