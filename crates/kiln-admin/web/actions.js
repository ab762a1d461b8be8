// The page of parked actions, and the card that shows one action with its evidence.

import { fetchJson } from "./api.js";
import {
  createBadge,
  createCard,
  createDescriptionList,
  createElement,
  createField,
  createHeardText,
  createMutedText,
  createQuorumNotice,
  formatName,
  formatOffset,
  formatTime,
} from "./dom.js";

const OPERATOR_KEY = "kiln-operator";
const PARK_REASONS = {
  hold_incomplete: "The call ended before the hold could be verified. The request was not sent.",
  not_reapproved:
    "The caller interrupted the hold and did not approve again. The request was not sent.",
  outcome_unknown: "The request was sent and may have been applied.",
};

export async function renderActions({ parameters }) {
  const includesResolved = parameters.has("all");
  const list = await fetchJson(`actions?all=${includesResolved}`);
  const [href, label] = includesResolved
    ? ["#/actions", "Hide resolved"]
    : ["#/actions?all", "Show resolved"];
  return [
    createElement("h1", {}, "Parked actions", createElement("a", { href, class: "aside" }, label)),
    createQuorumNotice(list.unavailable_log_groups),
    list.actions.length === 0 && createCard(null, createMutedText("No parked actions.")),
    list.actions.map((action) => createActionCard(action, { hasCallLink: true })),
    list.is_truncated &&
      createMutedText(`Only the newest ${list.actions.length} actions are shown.`),
  ];
}

export function createActionCard(action, options = {}) {
  const createCode = (text) => text && createElement("code", {}, text);
  const rows = [
    [
      "Call",
      options.hasCallLink &&
        createElement(
          "a",
          { href: `#/calls/${action.call_id}` },
          formatTime(action.call_started_at),
        ),
    ],
    ["Parked", PARK_REASONS[action.park_reason]],
    ...listEvidenceRows(action),
    ["Request", createCode(action.arguments)],
    ["Key", createCode(action.idempotency_key)],
    ["Result", createCode(action.result)],
    ...action.audit.map((entry) => [
      "Audit",
      [
        `${formatName(entry.event)} (${entry.operator}) ${entry.note} `,
        createMutedText(formatTime(entry.at)),
      ],
    ]),
  ];
  const card = createCard(
    [action.tool, createBadge(action.state)],
    createDescriptionList(rows),
    action.state === "parked" &&
      createResolutionForm(action, (resolved) =>
        card.replaceWith(createActionCard(resolved, options)),
      ),
  );
  return card;
}

function listEvidenceRows({ evidence, committed_ms: committedMs, released_ms: releasedMs }) {
  if (!evidence) return [];
  const release = releasedMs === null ? "not released" : `released at ${formatOffset(releasedMs)}`;
  return [
    ...evidence.offers.map((offer) => [
      offer.has_gap ? "Played, line had a gap" : "Caller heard",
      createHeardText(offer.played_text, offer.unplayed_text),
    ]),
    ["Approval", evidence.approval],
    ...evidence.speech_in_hold.map((text) => ["Said in hold", text]),
    ["Hold", `Committed at ${formatOffset(committedMs)}, ${release}`],
  ];
}

function createResolutionForm(action, onResolved) {
  const message = createElement("p", { class: "notice", role: "alert", hidden: true });
  const fields = createElement(
    "fieldset",
    { class: "row" },
    // A disabled default button prevents the Enter key from executing a payment.
    createElement("button", { disabled: true, hidden: true }),
    createField("Operator", {
      name: "operator",
      required: true,
      value: sessionStorage.getItem(OPERATOR_KEY),
    }),
    createField("Note", { name: "note" }),
    createElement("button", { value: "execute", class: "primary" }, "Execute"),
    createElement("button", { value: "dismiss" }, "Dismiss"),
    createElement(
      "label",
      { class: "checkbox muted" },
      createElement("input", { type: "checkbox", name: "verified" }),
      "Verified as unapplied in the external system (needed once the key may have expired)",
    ),
  );
  const onsubmit = async (event) => {
    event.preventDefault();
    const { operator, note, verified } = event.target.elements;
    sessionStorage.setItem(OPERATOR_KEY, operator.value);
    fields.disabled = true;
    try {
      const resolved = await fetchJson(`actions/${action.id}/resolution`, {
        decision: event.submitter.value,
        operator: operator.value,
        note: note.value,
        is_verified_unapplied: verified.checked,
      });
      if (resolved.state !== "parked") return onResolved(resolved);
      message.textContent =
        "The outcome is unknown and the action stays parked. Executing it again is safe.";
    } catch (error) {
      message.textContent = error.message;
    }
    message.hidden = fields.disabled = false;
  };
  return createElement("form", { class: "resolution stack", onsubmit }, fields, message);
}
