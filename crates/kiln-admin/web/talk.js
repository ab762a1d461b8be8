// The Talk page: a call with the microphone, its live transcript, and the agent's guesses.

import { fetchJson } from "./api.js";
import {
  createBadge,
  createCard,
  createElement,
  createField,
  createHeardText,
  createMutedText,
  formatName,
  formatOffset,
} from "./dom.js";

const SAMPLE_RATE_HZ = 8000;
const POLL_INTERVAL_MS = 300;
/** The agent has stopped speaking when no frame has arrived for this long. */
const SPEECH_TIMEOUT_MS = 400;
const END_STATUSES = {
  ended: "The call has ended.",
  refused: "The cluster refused the call. The overview shows whether it is ready.",
  lost: "The connection was lost.",
};

export async function renderTalk({ signal }) {
  const status = createElement("span", { role: "status" });
  const button = createElement("button", { class: "primary" }, "Call");
  const progress = createElement("div", { class: "columns" });
  let call = null;

  const onsubmit = async (event) => {
    event.preventDefault();
    if (call) return call.abort();
    call = new AbortController();
    button.textContent = "Hang up";
    progress.replaceChildren();
    const { caller, dialled } = event.target;
    status.textContent = await placeCall({
      numbers: { caller_number: caller.value, dialled_number: dialled.value.trim() || undefined },
      signal: AbortSignal.any([signal, call.signal]),
      showStatus: (text) => status.textContent === text || (status.textContent = text),
      showCall: (detail) => progress.replaceChildren(...createProgressCards(detail)),
    }).catch((error) => `The call failed: ${error.message}`);
    call.abort();
    call = null;
    button.textContent = "Call";
  };
  const style = { display: "flex", flexWrap: "wrap", gap: "12px", alignItems: "end" };
  return [
    createElement("h1", {}, "Talk to the agent"),
    createCard(
      null,
      createElement(
        "form",
        { onsubmit, style },
        createField("From", { name: "caller", type: "tel", value: "+15550100142", required: true }),
        createField("To (optional)", { name: "dialled", type: "tel" }),
        button,
        status,
      ),
    ),
    createMutedText(
      "This is a real call: it is recorded, and its actions take effect. ",
      "It needs real speech models, as from ",
      createElement("code", {}, "kiln cluster up --models speech"),
      ". Simulated models play noise.",
    ),
    progress,
  ];
}

/** Returns the port of the audio thread. `signal` releases the microphone. */
async function startAudio(signal) {
  if (!navigator.mediaDevices) throw new Error("a microphone needs HTTPS or localhost.");
  const context = new AudioContext({ sampleRate: SAMPLE_RATE_HZ });
  signal.addEventListener("abort", () => context.close());
  const stream = await navigator.mediaDevices.getUserMedia({ audio: { echoCancellation: true } });
  const stopTracks = () => stream.getTracks().forEach((track) => track.stop());
  signal.addEventListener("abort", stopTracks);
  if (signal.aborted) stopTracks();
  signal.throwIfAborted();
  await context.audioWorklet.addModule("talk-worklet.js");
  const options = { channelCount: 1, channelCountMode: "explicit", outputChannelCount: [1] };
  const node = new AudioWorkletNode(context, "call", options);
  context.createMediaStreamSource(stream).connect(node).connect(context.destination);
  return node.port;
}

/** Runs a call until it ends or `signal` aborts, and returns its last status. */
async function placeCall({ numbers, signal, showStatus, showCall }) {
  showStatus("Calling");
  const audioPort = await startAudio(signal);
  const url = new URL((await fetchJson("browser-calls", numbers)).socket_path, location);
  signal.throwIfAborted();
  const socket = new WebSocket(url.href.replace(/^http/, "ws"));
  socket.binaryType = "arraybuffer";
  signal.addEventListener("abort", () => socket.close());
  let speechTimer;
  return new Promise((resolve) => {
    socket.onclose = () => {
      clearTimeout(speechTimer);
      resolve(END_STATUSES[signal.aborted ? "ended" : "lost"]);
    };
    socket.onmessage = ({ data }) => {
      if (data instanceof ArrayBuffer) {
        audioPort.postMessage(data);
        showStatus("The agent is speaking");
        clearTimeout(speechTimer);
        speechTimer = setTimeout(showStatus, SPEECH_TIMEOUT_MS, "Listening");
        return;
      }
      const { event, call_id: callId } = JSON.parse(data);
      if (event === "opened") {
        audioPort.onmessage = ({ data }) => socket.readyState === socket.OPEN && socket.send(data);
        followCall(callId, signal, showCall);
      } else if (event === "cancelled") {
        audioPort.postMessage(null);
      } else {
        clearTimeout(speechTimer);
        resolve(END_STATUSES[event]);
      }
    };
  });
}

/** A failed request leaves the previous state on the page until the next one. */
async function followCall(callId, signal, showCall) {
  while (!signal.aborted) {
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    const call = await fetchJson(`calls/${callId}`).catch(() => null);
    if (call) showCall(call);
  }
}

/** Both lists start with the newest entry, so that nobody has to scroll while speaking. */
function createProgressCards(call) {
  const createList = (items) => createElement("div", { class: "transcript" }, items.reverse());
  const utterances = call.transcript.filter((utterance) => utterance.kind !== "noise");
  const attempts = call.attempts.filter((attempt) => attempt.transcript);
  return [
    createCard(
      createElement("a", { href: `#/calls/${call.id}` }, "Transcript"),
      createList(utterances.map(createUtterance)),
    ),
    createCard("Guesses", createList(attempts.map(createAttempt))),
  ];
}

function createUtterance({ speaker, start_ms, text, unplayed_text }) {
  return createElement(
    "p",
    { class: speaker },
    createMutedText(`${formatOffset(start_ms)} ${speaker}`),
    createElement("br"),
    createHeardText(text, unplayed_text),
  );
}

function createAttempt({ outcome, transcript, start_ms, end_ms }) {
  const isCommitted = outcome === "committed";
  const cause = isCommitted ? "" : `, by ${formatName(outcome)}`;
  return createElement(
    "p",
    { class: isCommitted ? "committed" : "warning" },
    createMutedText(`${formatOffset(start_ms)} `),
    createBadge(isCommitted ? "committed" : "cancelled"),
    createMutedText(` after ${end_ms - start_ms} ms${cause}`),
    createElement("br"),
    createElement(isCommitted ? "span" : "del", {}, transcript),
  );
}
