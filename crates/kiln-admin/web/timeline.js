// A call's timeline: one track for each stage, on the time axis of the recording.

import { createCard, createElement, createMutedText, formatName, formatOffset } from "./dom.js";

const MAX_PIXELS_PER_SECOND = 600;
const MIN_TICK_PIXELS = 70;
const TICK_INTERVALS_S = [1, 2, 5, 10, 30, 60, 300, 600, 1800];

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
    const outcome = isCommitted
      ? `committed as turn ${attempt.turn}`
      : `cancelled by ${formatName(attempt.outcome)}`;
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
  return {
    Caller: listSpeech("caller"),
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

export function createTimeline(call, audio) {
  const totalMs = call.duration_ms + 1000;
  const toPercent = (milliseconds) => `${(100 * milliseconds) / totalMs}%`;
  const hint = call.has_recording
    ? "Point at a bar for details. Click to seek."
    : "The recording is no longer stored, so playout is not shown.";
  const detail = createElement("p", { class: "detail muted" }, hint);
  const createBar = ([startMs, endMs, className, label, description]) => {
    const text = `${(startMs / 1000).toFixed(2)} s, ${endMs - startMs} ms, ${description}`;
    const showDetail = () => (detail.textContent = text);
    const style = { left: toPercent(startMs), width: toPercent(endMs - startMs) };
    return createElement(
      "div",
      {
        class: `bar ${className}`,
        style,
        tabindex: 0,
        title: text,
        onpointerenter: showDetail,
        onfocus: showDetail,
      },
      createElement("span", {}, label),
    );
  };

  const tracks = listTracks(call);
  const axis = createElement("div", { class: "track axis" });
  const playhead = createElement("div", { class: "playhead" });
  const seekAudio = (event) => {
    const { left, width } = canvas.getBoundingClientRect();
    audio.currentTime = ((event.clientX - left) / width) * (totalMs / 1000);
  };
  const canvas = createElement(
    "div",
    { class: "canvas", onclick: seekAudio },
    axis,
    Object.values(tracks).map((bars) =>
      createElement("div", { class: "track" }, bars.map(createBar)),
    ),
    playhead,
  );
  const viewport = createElement("div", { class: "viewport" }, canvas);

  new ResizeObserver(() => {
    const pixelsPerSecond = (1000 * canvas.clientWidth) / totalMs;
    const intervalMs =
      1000 *
      (TICK_INTERVALS_S.find((seconds) => seconds * pixelsPerSecond >= MIN_TICK_PIXELS) ?? 3600);
    const createTick = (_, index) =>
      createElement(
        "span",
        { style: { left: toPercent(index * intervalMs) } },
        formatOffset(index * intervalMs),
      );
    axis.replaceChildren(...Array.from({ length: Math.ceil(totalMs / intervalMs) }, createTick));
  }).observe(canvas);

  const scrollToPlayhead = () =>
    (viewport.scrollLeft = playhead.offsetLeft - viewport.clientWidth / 2);
  const movePlayhead = () => {
    playhead.style.left = toPercent(1000 * audio.currentTime);
    const position = playhead.offsetLeft - viewport.scrollLeft;
    if (position < 0 || position > viewport.clientWidth) scrollToPlayhead();
  };
  for (const type of ["seeking", "timeupdate"]) audio.addEventListener(type, movePlayhead);
  const applyZoom = (event) => {
    const maxScale = Math.max(1, (MAX_PIXELS_PER_SECOND * totalMs) / 1000 / viewport.clientWidth);
    canvas.style.width = `${100 * maxScale ** (event.target.value / 100)}%`;
    scrollToPlayhead();
  };

  const names = ["", ...Object.keys(tracks)].map((name) =>
    createElement("div", { class: "track muted" }, name),
  );
  return createCard(
    null,
    createElement(
      "div",
      { class: "toolbar" },
      audio,
      ["committed", "cancelled"].map((name) =>
        createElement("span", { class: `legend ${name}` }, name),
      ),
      createElement(
        "label",
        { class: "muted" },
        "Zoom",
        createElement("input", { type: "range", value: 0, oninput: applyZoom }),
      ),
    ),
    createElement("div", { class: "timeline" }, createElement("div", {}, names), viewport),
    detail,
  );
}
