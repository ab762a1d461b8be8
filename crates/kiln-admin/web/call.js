// One call's page: summary, timeline with audio, transcript and actions.

import { createActionCard } from "./actions.js";
import { fetchJson, sendRequest } from "./api.js";
import {
  createBadge,
  createCard,
  createDescriptionList,
  createElement,
  createHeardText,
  createMutedText,
  formatName,
  formatOffset,
  formatTime,
} from "./dom.js";
import { createTimeline } from "./timeline.js";

export async function renderCall({ id, signal, reloadPage }) {
  const call = await fetchJson(`calls/${encodeURIComponent(id)}`);
  const audio = createAudio(call, signal);
  const actions = call.actions.toSorted(
    (left, right) => Boolean(right.evidence) - Boolean(left.evidence),
  );
  return [
    createElement(
      "h1",
      {},
      call.caller ? `Call from ${call.caller}` : "Call",
      createBadge(call.state),
      call.state === "live" &&
        createElement("button", { class: "aside", onclick: reloadPage }, "Refresh"),
    ),
    createDescriptionList(
      [
        ["Started", formatTime(call.started_at)],
        ["Length", formatOffset(call.duration_ms)],
        ...Object.entries(call.labels),
        ["Ended", call.close_reason && formatName(call.close_reason)],
        ["Id", createElement("code", {}, call.id)],
      ],
      "summary",
    ),
    call.state === "erased"
      ? createElement("p", { class: "notice" }, "The recording and the transcript were erased.")
      : createTimeline(call, audio),
    createElement(
      "div",
      { class: "columns" },
      call.transcript.length > 0 &&
        createCard(
          "Transcript as the caller heard it",
          createElement(
            "div",
            { class: "transcript" },
            call.transcript.map((utterance) => createUtterance(utterance, audio)),
          ),
        ),
      createElement(
        "div",
        { class: "stack" },
        actions.map((action) => createActionCard(action)),
      ),
    ),
  ];
}

/** An audio element cannot send the token, so the recording is fetched as a blob. */
function createAudio(call, signal) {
  const audio = createElement("audio", { controls: call.has_recording });
  const loadRecording = async () => {
    const blob = await (await sendRequest(`calls/${call.id}/recording`)).blob();
    if (signal.aborted) return;
    audio.src = URL.createObjectURL(blob);
    signal.addEventListener("abort", () => URL.revokeObjectURL(audio.src));
  };
  if (call.has_recording)
    loadRecording().catch((error) => audio.replaceWith(createMutedText(error.message)));
  return audio;
}

function createUtterance(utterance, audio) {
  const onclick = () => (audio.currentTime = utterance.start_ms / 1000);
  return createElement(
    "p",
    { class: utterance.speaker },
    createElement(
      "button",
      { class: "offset", title: "Seek to this utterance", onclick },
      `${formatOffset(utterance.start_ms)} ${utterance.speaker}`,
    ),
    ["noise", "keypad", "backchannel"].includes(utterance.kind) &&
      createMutedText(`[${utterance.kind}] `),
    createHeardText(utterance.text, utterance.unplayed_text),
  );
}
