// The page of parked actions, and the card that shows one action with its evidence.

import { fetchJson, hasRole, session } from "./api.js";
import {
  createBadge,
  createCard,
  createDescriptionList,
  createElement,
  createField,
  createHeardText,
  createMutedText,
  createNotice,
  createOmissionNotices,
  formatName,
  formatOffset,
  formatTime,
} from "./dom.js";
import { createPlayer } from "./player.js";

const OPERATOR_KEY = "kiln-operator";
const BATCH_SIZE = 100;
const UNKNOWN_OUTCOME_NOTICE =
  "The external system gave no outcome, so the action may have been applied. Execute it again to find out; it cannot take effect twice.";
const VERDICTS = {
  unanswered: "The caller did not answer the last request.",
  refused: "The caller refused.",
  other: "The caller said something other than an approval.",
  holding: "The caller approved, and can still withdraw.",
  ended: "The caller approved, and the call ended in the hold.",
  approved: "The caller approved, and the hold passed.",
  early_answer: "The answer began before the caller could have heard the terms.",
  other_audio: "Something else played between the request and the answer.",
  echo: "The answer may be an echo of the request.",
  untranscribed_speech: "Some of the caller's speech has no transcript.",
  missing_audio: "Some of the caller's audio is missing.",
  missing_amount: "The carrier did not report that the terms arrived, and the answer did not repeat the amount.",
  uninvited_key: "The caller pressed 1, although the request had not invited the key.",
  other_voice: "The answer did not sound like the caller's earlier turns, so someone else may have spoken.",
  unheard_terms: "The carrier lost some of the agent's audio, so the caller may have missed the terms.",
};

export async function renderActions({ parameters, signal, reloadPage }) {
  const query = new URLSearchParams({ all: parameters.has("all") });
  for (const name of ["search", "after"]) {
    if (parameters.get(name)) query.set(name, parameters.get(name));
  }
  const list = await fetchJson(`actions?${query}`);
  const buildHash = (name, value) => {
    const changed = new URLSearchParams(parameters);
    for (const removed of ["after", name]) changed.delete(removed);
    if (value) changed.set(name, value);
    return `#/actions?${changed}`;
  };
  const onsubmit = (event) => {
    event.preventDefault();
    location.hash = buildHash("search", event.target.elements.search.value.trim());
  };
  return [
    createElement(
      "h1",
      {},
      "Parked actions",
      createElement(
        "a",
        { href: buildHash("all", !parameters.has("all")), class: "aside" },
        parameters.has("all") ? "Hide resolved" : "Show resolved",
      ),
    ),
    createElement(
      "form",
      { class: "row", onsubmit },
      createField("Caller, label or call id", { name: "search", value: parameters.get("search") }),
      createElement("button", { class: "primary" }, "Search"),
      createElement("button", { type: "button", onclick: reloadPage }, "Refresh"),
    ),
    createOmissionNotices(list),
    hasRole("approver") &&
      list.actions.some((action) => action.is_batch_eligible) &&
      createBatchCard(),
    list.actions.length === 0 && createCard(null, createMutedText("No parked actions.")),
    list.actions.map((action) => createActionCard(action, { hasCallLink: true, signal })),
    createElement(
      "p",
      { class: "row" },
      parameters.has("after") && createElement("a", { href: buildHash("after") }, "Oldest actions"),
      list.next_after &&
        createElement("a", { href: buildHash("after", list.next_after) }, "Newer actions"),
    ),
  ];
}

export function createActionCard(action, options = {}) {
  const createCallLink = ({ call_id: id, call_started_at: time }) =>
    createElement("a", { href: `#/calls/${id}` }, formatTime(time));
  const callRows = [
    ["Call", createCallLink(action)],
    ["Caller", action.caller],
    ...Object.entries(action.labels),
  ];
  const isParked = action.state === "parked";
  const hasPlayer = options.hasCallLink && action.needs_audio_review && hasRole("listener");
  const rows = [
    ...(options.hasCallLink ? callRows : []),
    ["Request", formatFields(action.arguments)],
    ["Sent", isParked && (action.is_sent ? "Yes, and it may have been applied." : "No.")],
    ["Cannot be executed", action.obstacle],
    ...listEvidenceRows(action),
    ["Recording", hasPlayer && createEvidencePlayer(action, options.signal)],
    ...action.related_events.map((related) => [
      "Same business key",
      [
        `${related.event}${related.has_other_terms ? " with other terms" : ""} in the call of `,
        createCallLink(related),
      ],
    ]),
    ["Key", createElement("code", {}, action.idempotency_key)],
    ["Result", formatFields(action.result)],
    ...action.audit.map((entry) => [
      "Audit",
      [
        `${formatName(entry.event)} (${entry.operator}) ${entry.note} `,
        createMutedText(formatTime(entry.at)),
      ],
    ]),
  ];
  const replaceCard = (resolved, notice) =>
    card.replaceWith(createActionCard(resolved, { ...options, notice }));
  const card = createCard(
    [action.tool, createBadge(action.state)],
    createDescriptionList(rows),
    options.notice && createNotice(options.notice),
    isParked && hasRole("approver") && createResolutionForm(action, replaceCard),
  );
  return card;
}

/** Formats a JSON object as "name: value, …", and returns any other text unchanged. */
function formatFields(json) {
  const formatValue = (value) =>
    value === null || typeof value !== "object"
      ? String(value)
      : Object.entries(value)
          .map(([name, field]) => `${formatName(name)}: ${formatValue(field)}`)
          .join(", ");
  try {
    // Numbers keep their text, because a double cannot hold a 64-bit reference.
    const keepDigits = (_, value, context) =>
      typeof value === "number" ? (context?.source ?? value) : value;
    return json && formatValue(JSON.parse(json, keepDigits));
  } catch {
    return json;
  }
}

function listEvidenceRows(action) {
  const { evidence, released_ms: releasedMs } = action;
  if (!evidence) return [];
  const createLine = (line) =>
    createElement(
      "div",
      {},
      createMutedText(`${formatOffset(line.start_ms)} ${line.kind} `),
      createHeardText(line.text, line.unplayed_text),
    );
  return [
    ["Evidence", VERDICTS[evidence.defect ?? evidence.verdict]],
    ...evidence.offers.map((offer) => [
      offer.has_gap ? "Played, line had a gap" : "Caller heard",
      createHeardText(offer.played_text, offer.unplayed_text),
    ]),
    ["Answer", evidence.approval],
    ...evidence.speech_in_hold.map((text) => ["Said later", text]),
    ["Deferred", action.is_deferred && "The caller asked for it to be sent as soon as possible."],
    ["Hold", releasedMs !== null && `released at ${formatOffset(releasedMs)}`],
    ["Since the offer", action.park_reason && evidence.transcript.map(createLine)],
  ];
}

function createEvidencePlayer(action, signal) {
  const player = createPlayer(action.call_id, signal, "Listen from the offer");
  player.seekTo(action.evidence?.transcript[0]?.start_ms ?? 0);
  return player.elements;
}

/** `submitDecision` gets the operator's fields, the form's elements and the button's value. */
function createOperatorForm(controls, submitDecision) {
  const message = createElement("p", { class: "notice", role: "alert", hidden: true });
  const fields = createElement(
    "fieldset",
    { class: "row" },
    // A disabled default button prevents the Enter key from executing a payment.
    createElement("button", { disabled: true, hidden: true }),
    session.name === "console.token" &&
      createField("Operator", {
        name: "operator",
        required: true,
        value: sessionStorage.getItem(OPERATOR_KEY),
      }),
    createField("Note", { name: "note" }),
    controls,
  );
  const onsubmit = async (event) => {
    event.preventDefault();
    const { elements } = event.target;
    const body = { operator: elements.operator?.value ?? "", note: elements.note.value };
    sessionStorage.setItem(OPERATOR_KEY, body.operator);
    fields.disabled = true;
    Object.assign(message, { textContent: "Waiting for the result…", hidden: false });
    const text = await submitDecision(body, elements, event.submitter.value).catch(
      (error) => error.message,
    );
    message.textContent = text ?? "";
    message.hidden = !text;
    fields.disabled = false;
  };
  return createElement("form", { class: "resolution stack", onsubmit }, fields, message);
}

function createResolutionForm(action, onResolved) {
  const createCheckbox = (name, label) =>
    createElement(
      "label",
      { class: "checkbox muted" },
      createElement("input", { type: "checkbox", name }),
      label,
    );
  const controls = [
    !action.obstacle && createElement("button", { value: "execute", class: "primary" }, "Execute"),
    createElement("button", { value: "dismiss" }, "Dismiss"),
    action.is_sent && createElement("button", { value: "confirm" }, "Confirm as applied"),
    createCheckbox("reviewed", "I have listened to the recording"),
    createField("Reviewed later calls", { name: "calls", placeholder: "Call ids" }),
    createCheckbox("verified", "Verified as unapplied in the external system"),
  ];
  return createOperatorForm(controls, async (body, { reviewed, calls, verified }, decision) => {
    const call = formatFields(JSON.stringify({ caller: action.caller, ...action.labels }));
    const request = formatFields(action.arguments);
    if (!confirm(`Really ${decision} ${action.tool}?\n${request}\n${call}`)) return;
    const resolved = await fetchJson(`actions/${action.id}/resolution`, {
      ...body,
      decision,
      has_reviewed_audio: reviewed?.checked,
      reviewed_call_ids: calls.value.split(/[\s,;]+/).filter(Boolean),
      is_verified_unapplied: verified?.checked,
    });
    onResolved(resolved, resolved.state === "parked" && UNKNOWN_OUTCOME_NOTICE);
  });
}

function createBatchCard() {
  const scope = "every action whose call ended in the hold over ten minutes ago, with no other defect";
  const executeBatch = async (body) => {
    if (!confirm(`Really execute ${scope}, on all pages and whatever the search?`)) return;
    let succeededCount = 0;
    let report;
    do {
      report = await fetchJson("actions/batch", { ...body, limit: BATCH_SIZE });
      succeededCount += report.succeeded.length;
    } while (report.is_truncated && report.succeeded.length > 0 && report.failures.length === 0);
    return [
      `${succeededCount} succeeded`,
      ...report.failures,
      ...report.unavailable_log_groups.map(
        (group) => `Log group ${group} is unreachable, so actions may remain`,
      ),
      "Refresh to update the list.",
    ].join(". ");
  };
  return createCard(
    "Batch",
    createElement("p", {}, createMutedText(`Executes ${scope}.`)),
    createOperatorForm(createElement("button", {}, "Run the batch"), executeBatch),
  );
}
