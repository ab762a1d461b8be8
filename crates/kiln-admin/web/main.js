// Routing, sign-in and error display.

import { renderAccesses } from "./accesses.js";
import { renderActions } from "./actions.js";
import {
  TOKEN_KEY,
  UnauthorizedError,
  closeSession,
  hasRole,
  openSession,
  session,
} from "./api.js";
import { renderCall } from "./call.js";
import { renderCalls } from "./calls.js";
import { createCard, createElement, createField } from "./dom.js";
import { renderOverview } from "./overview.js";
import { renderTalk } from "./talk.js";

const main = document.querySelector("main");
const errorBanner = document.querySelector("#error");
const signOutButton = document.querySelector("#sign-out");
/** The scroll position of each history entry, by the key in its state. */
const scrollPositions = new Map();
let renderedKey = null;
let navigation = new AbortController();

function showError(error, suffix = "") {
  if (error instanceof UnauthorizedError) return signOut(error.message);
  errorBanner.hidden = !error?.message;
  errorBanner.textContent = error ? error.message + suffix : "";
}

function signOut(message) {
  navigation.abort();
  closeSession();
  updateHeader();
  showError(new Error(message));
  showContent(createSignInForm());
  main.querySelector("input").focus();
}

function showContent(content) {
  main.ariaBusy = "false";
  main.classList.remove("stale");
  main.replaceChildren(createElement("div", { class: "stack" }, content));
}

function updateHeader(section) {
  document.querySelector("nav").hidden = !session;
  document.querySelector("#operator").textContent = session && `${session.name}, ${session.role}`;
  signOutButton.hidden = !sessionStorage.getItem(TOKEN_KEY);
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === `#/${section}` ? "page" : null;
    link.hidden = !hasRole(link.dataset.role ?? "viewer");
  }
}

function createSignInForm() {
  const onsubmit = (event) => {
    event.preventDefault();
    sessionStorage.setItem(TOKEN_KEY, event.target.token.value.trim());
    renderRoute();
  };
  return createElement(
    "form",
    { class: "sign-in", onsubmit },
    createCard(
      "Sign in",
      createField("Token (your own, or console.token in the cluster file)", {
        name: "token",
        type: "password",
        pattern: "[ -~]+",
        required: true,
      }),
      createElement("button", { class: "primary" }, "Sign in"),
    ),
  );
}

/**
 * Runs `update` now and then at `intervalMs` while the tab is visible, until `signal` aborts.
 * `errors` has the last error of each of the page's updates that is failing.
 */
async function pollUntilAborted(signal, errors, intervalMs, update) {
  while (!signal.aborted) {
    if (!document.hidden) {
      await update().then(
        () => errors.delete(update),
        (error) => errors.set(update, error),
      );
      if (signal.aborted) return;
      main.classList.toggle("stale", errors.size > 0);
      showError([...errors.values()].at(-1), " The data below is stale.");
    }
    const delayMs = errors.has(update) || document.hidden ? 1000 : intervalMs;
    await new Promise((resolve) => setTimeout(resolve, delayMs));
  }
}

async function renderRoute() {
  navigation.abort();
  navigation = new AbortController();
  const { signal } = navigation;
  scrollPositions.set(renderedKey, scrollY);
  if (!history.state) history.replaceState(Math.random(), "");
  main.ariaBusy = "true";
  showError(null);

  const [path, query] = location.hash.slice(2).split("?");
  const [section, id] = path.split("/");
  const pages = new Map([
    ["calls", id ? renderCall : renderCalls],
    ["actions", renderActions],
    ["talk", renderTalk],
    ["accesses", renderAccesses],
  ]);
  let content;
  try {
    await openSession();
    updateHeader(section);
    content = await (pages.get(section) ?? renderOverview)({
      id,
      parameters: new URLSearchParams(query),
      signal,
      startPolling: pollUntilAborted.bind(null, signal, new Map()),
      reloadPage: renderRoute,
    });
  } catch (error) {
    if (!signal.aborted) showError(error);
  }
  if (signal.aborted) return;
  showContent(content);
  renderedKey = history.state;
  scrollTo(0, scrollPositions.get(renderedKey) ?? 0);
}

history.scrollRestoration = "manual";
signOutButton.addEventListener("click", () => signOut(""));
addEventListener("popstate", renderRoute);
renderRoute();
