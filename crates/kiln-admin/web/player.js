// A call's recording. It loads on request, because each load enters the access log.

import { hasRole, sendRequest } from "./api.js";
import { createElement, createMutedText } from "./dom.js";

/** Playback that has reached the end of a live call continues once it has this much more audio. */
const MIN_NEW_AUDIO_MS = 5000;

export function createPlayer(callId, signal, label = "Listen") {
  const audio = createElement("audio", { controls: true, controlslist: "nodownload", hidden: true });
  const message = createMutedText();
  const button = createElement("button", { class: "primary", onclick: () => loadAudio() }, label);
  let durationMs = 0;
  let loadedDurationMs = 0;
  let minNewMs = MIN_NEW_AUDIO_MS;
  button.hidden = !hasRole("listener");
  signal.addEventListener("abort", () => URL.revokeObjectURL(audio.src));

  audio.addEventListener("ended", extendAudio);

  function extendAudio() {
    if (audio.ended && durationMs >= loadedDurationMs + minNewMs) loadAudio();
  }

  /** An audio element cannot send the token, so the recording is fetched as a blob. */
  async function loadAudio(startSeconds) {
    button.disabled = true;
    loadedDurationMs = durationMs;
    try {
      const blob = await (await sendRequest(`calls/${callId}/recording`)).blob();
      if (signal.aborted) return;
      const currentTime = startSeconds ?? audio.currentTime;
      URL.revokeObjectURL(audio.src);
      Object.assign(audio, { src: URL.createObjectURL(blob), currentTime, hidden: false });
      button.hidden = true;
      message.textContent = "";
      await audio.play();
    } catch (error) {
      message.textContent = error.message;
    }
    button.disabled = false;
  }

  return {
    audio,
    elements: [button, audio, message],
    seekTo(milliseconds) {
      if (audio.src && milliseconds >= loadedDurationMs && durationMs > loadedDurationMs) {
        return loadAudio(milliseconds / 1000);
      }
      audio.currentTime = milliseconds / 1000;
      // An element without a source reports no change.
      audio.dispatchEvent(new Event("timeupdate"));
    },
    updateCall(call) {
      durationMs = call.duration_ms;
      minNewMs = call.close_reason ? 1 : MIN_NEW_AUDIO_MS;
      extendAudio();
      if (call.has_recording) return;
      button.hidden = true;
      message.textContent = "The recording is no longer stored. The agent's times are estimates.";
    },
  };
}
