// One call's page: summary, player, timeline, transcript, actions and latencies. It follows a live call.

import { createActionCard } from "./actions.js";
import { fetchJson, hasRole, sendRequest } from "./api.js";
import {
  createBadge,
  createCard,
  createDescriptionList,
  createElement,
  createHeardText,
  createMutedText,
  createNotice,
  formatName,
  formatOffset,
  formatTime,
  updateChildren,
} from "./dom.js";
import { createPlayer } from "./player.js";
import { createReplyTable } from "./replies.js";
import { createTimeline } from "./timeline.js";

const POLL_INTERVAL_MS = 1000;

export async function renderCall({ id, signal, startPolling }) {
  const fetchCall = () => fetchJson(`calls/${encodeURIComponent(id)}`);
  let call = await fetchCall();
  const player = createPlayer(call.id, signal);
  const timeline = createTimeline(player);
  const [summary, transcript, actions, replies] = ["stack", "transcript", "stack", "replies"].map(
    (name) => createElement("div", { class: name }),
  );
  const updatePage = () => {
    player.updateCall(call);
    timeline.updateCall(call);
    updateChildren(summary, [call], createSummary);
    updateChildren(transcript, listLines(call), (line) => createLine(line, player));
    updateChildren(
      actions,
      call.actions.toSorted((left, right) => Boolean(right.evidence) - Boolean(left.evidence)),
      (action) => createActionCard(action),
    );
    updateChildren(replies, [call.replies], createReplyTable);
  };
  updatePage();
  player.audio.addEventListener("timeupdate", () => {
    const timeMs = Math.round(1000 * player.audio.currentTime);
    const currentIndex = listLines(call).findLastIndex(
      (line) => line.speaker !== "event" && line.start_ms <= timeMs,
    );
    for (const [index, line] of [...transcript.children].entries()) {
      line.ariaCurrent = index === currentIndex ? "true" : null;
    }
  });
  startPolling(POLL_INTERVAL_MS, async () => {
    if (call.state !== "live") return;
    call = await fetchCall();
    updatePage();
  });
  if (call.state === "erased") {
    return [summary, createNotice("The recording and the transcript were erased."), actions];
  }
  return [
    summary,
    hasRole("listener") &&
      createElement(
        "div",
        { class: "card toolbar player" },
        player.elements,
        createExportButton(call.id, "json", "Export evidence"),
        call.has_recording && createExportButton(call.id, "wav", "Export recording"),
      ),
    timeline.element,
    createElement(
      "div",
      { class: "columns" },
      createCard("Transcript as the caller heard it", transcript),
      actions,
    ),
    createCard("Reply latency in ms. The stages overlap", replies),
  ];
}

function createSummary(call) {
  const accessLink = createElement("a", { href: `#/accesses?call_id=${call.id}` }, "Who listened");
  return createElement(
    "div",
    { class: "stack" },
    createElement("h1", {}, call.caller ? `Call from ${call.caller}` : "Call", createBadge(call.state)),
    createDescriptionList(
      [
        ["Started", formatTime(call.started_at)],
        ["Length", formatOffset(call.duration_ms)],
        ...Object.entries(call.labels),
        ["Ended", call.close_reason && formatName(call.close_reason)],
        ["Id", createElement("code", {}, call.id)],
        ["Access", hasRole("administrator") && accessLink],
      ],
      "summary",
    ),
    call.damaged_objects.map(createNotice),
  );
}

function createExportButton(callId, format, label) {
  const message = createMutedText();
  const onclick = async () => {
    try {
      const blob = await (await sendRequest(`calls/${callId}/export/${format}`)).blob();
      const href = URL.createObjectURL(blob);
      createElement("a", { href, download: `call-${callId}.${format}` }).click();
      URL.revokeObjectURL(href);
      message.textContent = "";
    } catch (error) {
      message.textContent = error.message;
    }
  };
  return [createElement("button", { onclick }, label), message];
}

/** Returns the utterances and the events, by start time. */
function listLines({ transcript, events }) {
  const toLine = (event) => ({ speaker: "event", start_ms: event.at_ms, text: event.description });
  return [...transcript, ...events.map(toLine)].sort(
    (left, right) => left.start_ms - right.start_ms,
  );
}

function createLine(line, player) {
  return createElement(
    "p",
    { class: line.speaker },
    createElement(
      "button",
      { class: "offset", title: "Seek to this line", onclick: () => player.seekTo(line.start_ms) },
      `${formatOffset(line.start_ms)} ${line.speaker}`,
    ),
    ["noise", "keypad", "backchannel"].includes(line.kind) && createMutedText(`[${line.kind}] `),
    createHeardText(line.text, line.unplayed_text),
  );
}
