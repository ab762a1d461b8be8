// A call's timeline: one track for each stage, on the time axis of the recording.

import { createCard, createElement, formatName, formatOffset, updateChildren } from "./dom.js";
import { describeWait } from "./replies.js";

const MAX_PIXELS_PER_SECOND = 600;
const MIN_TICK_PIXELS = 70;
const TICK_INTERVALS_S = [1, 2, 5, 10, 30, 60, 300, 600, 1800];
const REVISION_CAUSES = {
  transcript: "the transcript changed",
  wait: "a low end-of-turn score lengthened the wait",
  gap: "a gap on the line may have hidden words",
  results: "an action's result arrived",
  heard: "the caller had heard a different part of the last reply",
  state: "the dialogue's state changed",
};

function describeOutcome(attempt, nextAttempt) {
  if (attempt.outcome === "committed") return `committed as turn ${attempt.turn}`;
  if (attempt.outcome !== "revision") return `cancelled by ${formatName(attempt.outcome)}`;
  const hasNewWords = nextAttempt?.transcript && nextAttempt.transcript !== attempt.transcript;
  const cause = attempt.revision_cause ?? (hasNewWords && "transcript");
  const newWords = cause === "transcript" && hasNewWords ? ` to "${nextAttempt.transcript}"` : "";
  return `cancelled by revision (${REVISION_CAUSES[cause] ?? "the words were unchanged"}${newWords})`;
}

/** Returns each track's bars as `[startMs, endMs, className, label, description]`. */
function listTracks(call) {
  const listSpeech = (speaker) =>
    call.transcript
      .filter((utterance) => utterance.speaker === speaker)
      .map((utterance) => {
        const remainder = utterance.unplayed_text && ` [not heard: ${utterance.unplayed_text}]`;
        return [
          utterance.start_ms,
          utterance.end_ms,
          remainder ? `${speaker} interrupted` : speaker,
          utterance.text,
          `${utterance.kind}: ${utterance.text}${remainder}`,
        ];
      });
  const toBar = (attempt, { start_ms, end_ms }, label) => {
    const epoch = `${attempt.epoch.term}.${attempt.epoch.attempt}`;
    const isCommitted = attempt.outcome === "committed";
    const outcome = describeOutcome(attempt, call.attempts[call.attempts.indexOf(attempt) + 1]);
    return [
      start_ms,
      end_ms,
      isCommitted ? "committed" : "cancelled",
      label ?? epoch,
      `epoch ${epoch}, ${outcome}: ${attempt.transcript || "(no caller speech)"}`,
    ];
  };
  const listStage = (name) =>
    call.attempts.flatMap((attempt) =>
      attempt.stages.filter(({ stage }) => stage === name).map((span) => toBar(attempt, span)),
    );
  const listReplyStage = (name, describeSpan) =>
    call.replies.flatMap((reply) =>
      reply.stages
        .filter(({ stage }) => stage === name)
        .map(({ start_ms: startMs, end_ms: endMs }) => [
          startMs,
          endMs,
          name,
          `${endMs - startMs} ms`,
          describeSpan(reply),
        ]),
    );
  return {
    Caller: listSpeech("caller"),
    Recognition: listReplyStage("asr", () => "until the final transcript"),
    Detector: listReplyStage("turn_detector", () => "until the end-of-turn score"),
    Wait: listReplyStage("wait", describeWait),
    Partials: call.attempts
      .filter((attempt) => attempt.transcript)
      .map((attempt) => toBar(attempt, attempt, attempt.transcript)),
    Reasoning: listStage("reasoning"),
    Synthesis: listStage("tts"),
    Commits: call.attempts
      .filter((attempt) => attempt.outcome === "committed")
      .map((attempt) => toBar(attempt, { ...attempt, start_ms: attempt.end_ms })),
    Playout: listSpeech("agent"),
    Actions: call.actions.flatMap((action) => listActionBars(action, call.duration_ms)),
    Events: call.events.map((event) => [
      event.at_ms,
      event.at_ms,
      `event ${event.kind}`,
      formatName(event.kind),
      event.description,
    ]),
  };
}

function listActionBars(action, durationMs) {
  const endMs = action.finished_ms ?? durationMs;
  const sentMs = action.evidence ? action.released_ms : action.committed_ms;
  return [
    action.evidence && [
      action.committed_ms,
      sentMs ?? endMs,
      "hold",
      "hold",
      `hold of ${action.tool}`,
    ],
    sentMs !== null && [sentMs, endMs, "action", action.tool, `${action.tool}: ${action.state}`],
  ].filter(Boolean);
}

export function createTimeline(player) {
  let totalMs = 1;
  const toWidth = (milliseconds) => `calc(${milliseconds} * var(--millisecond))`;
  const hint = "Point at a bar for details. Click or press Enter to seek.";
  const detail = createElement("p", { class: "detail muted" }, hint);
  const createBar = ([startMs, endMs, className, label, description]) => {
    const text = `${(startMs / 1000).toFixed(2)} s, ${endMs - startMs} ms, ${description}`;
    const showDetail = () => (detail.textContent = text);
    return createElement(
      "div",
      {
        class: `bar ${className}`,
        style: { left: toWidth(startMs), width: toWidth(endMs - startMs) },
        tabindex: 0,
        title: text,
        onpointerenter: showDetail,
        onfocus: showDetail,
        onkeydown: ({ key }) => key === "Enter" && player.seekTo(startMs),
      },
      createElement("span", {}, label),
    );
  };

  const [names, tracks] = [createElement("div"), createElement("div")];
  const axis = createElement("div", { class: "track axis" });
  const playhead = createElement("div", { class: "playhead" });
  const onclick = (event) => {
    const { left, width } = canvas.getBoundingClientRect();
    player.seekTo(((event.clientX - left) / width) * totalMs);
  };
  const canvas = createElement("div", { class: "canvas", onclick }, axis, tracks, playhead);
  const viewport = createElement("div", { class: "viewport" }, canvas);

  const updateAxis = () => {
    const pixelsPerSecond = (1000 * canvas.clientWidth) / totalMs;
    const intervalMs =
      1000 *
      (TICK_INTERVALS_S.find((seconds) => seconds * pixelsPerSecond >= MIN_TICK_PIXELS) ?? 3600);
    updateChildren(
      axis,
      Array.from({ length: Math.ceil(totalMs / intervalMs) }, (_, index) => index * intervalMs),
      (timeMs) => createElement("span", { style: { left: toWidth(timeMs) } }, formatOffset(timeMs)),
    );
  };
  new ResizeObserver(updateAxis).observe(canvas);

  const scrollToPlayhead = () =>
    (viewport.scrollLeft = playhead.offsetLeft - viewport.clientWidth / 2);
  player.audio.addEventListener("timeupdate", () => {
    playhead.style.left = toWidth(1000 * player.audio.currentTime);
    const position = playhead.offsetLeft - viewport.scrollLeft;
    if (position < 0 || position > viewport.clientWidth) scrollToPlayhead();
  });
  const applyZoom = (event) => {
    const maxScale = Math.max(1, (MAX_PIXELS_PER_SECOND * totalMs) / 1000 / viewport.clientWidth);
    canvas.style.width = `${100 * maxScale ** (event.target.value / 100)}%`;
    scrollToPlayhead();
  };

  const updateCall = (call) => {
    totalMs = call.duration_ms + 1000;
    canvas.style.setProperty("--millisecond", `${100 / totalMs}%`);
    updateAxis();
    const barsByTrack = listTracks(call);
    const createTrack = (text) => createElement("div", { class: "track" }, text);
    updateChildren(names, ["", ...Object.keys(barsByTrack)], createTrack);
    updateChildren(tracks, Object.keys(barsByTrack), () => createTrack());
    for (const [index, bars] of Object.values(barsByTrack).entries()) {
      updateChildren(tracks.children[index], bars, createBar);
    }
  };
  const element = createCard(
    null,
    createElement(
      "div",
      { class: "toolbar" },
      ["committed", "cancelled"].map((name) =>
        createElement("span", { class: `legend ${name}` }, name),
      ),
      createElement(
        "label",
        { class: "aside muted" },
        "Zoom",
        createElement("input", { type: "range", value: 0, oninput: applyZoom }),
      ),
    ),
    createElement("div", { class: "timeline" }, names, viewport),
    detail,
  );
  return { element, updateCall };
}
