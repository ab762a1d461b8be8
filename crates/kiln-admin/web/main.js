// Routing, sign-in and error display.

import { renderActions } from "./actions.js";
import { TOKEN_KEY, UnauthorizedError } from "./api.js";
import { renderCall } from "./call.js";
import { renderCalls } from "./calls.js";
import { createCard, createElement, createField } from "./dom.js";
import { renderOverview } from "./overview.js";

const main = document.querySelector("main");
const errorBanner = document.querySelector("#error");
let navigation = new AbortController();

function showError(error) {
  if (error instanceof UnauthorizedError) signOut();
  errorBanner.hidden = !error;
  errorBanner.textContent = error?.message ?? "";
}

function signOut() {
  sessionStorage.removeItem(TOKEN_KEY);
  renderRoute();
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
      createField("Token (console.token in the cluster file)", {
        name: "token",
        type: "password",
        pattern: "[ -~]+",
        required: true,
        autofocus: true,
      }),
      createElement("button", { class: "primary" }, "Sign in"),
    ),
  );
}

/** Runs `update` now and then at `intervalMs` while the tab is visible, until `signal` aborts. */
async function pollUntilAborted(signal, intervalMs, update) {
  let hasFailed = false;
  while (!signal.aborted) {
    if (!document.hidden) {
      const error = await update().then(
        () => null,
        (error) => error,
      );
      if (!signal.aborted && (error || hasFailed)) showError(error);
      hasFailed = Boolean(error);
    }
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

async function renderRoute() {
  navigation.abort();
  navigation = new AbortController();
  const { signal } = navigation;
  const isSignedIn = sessionStorage.getItem(TOKEN_KEY) !== null;
  document.querySelector("nav").hidden = !isSignedIn;
  main.ariaBusy = String(isSignedIn);
  showError(null);
  if (!isSignedIn) return main.replaceChildren(createSignInForm());

  const [path, query] = location.hash.slice(2).split("?");
  const [section, id] = path.split("/");
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === `#/${section}` ? "page" : null;
  }
  const pages = new Map([
    ["calls", id ? renderCall : renderCalls],
    ["actions", renderActions],
  ]);
  const render = pages.get(section) ?? renderOverview;
  const startPolling = pollUntilAborted.bind(null, signal);
  const content = await render({
    id,
    parameters: new URLSearchParams(query),
    signal,
    startPolling,
    reloadPage: renderRoute,
  }).catch((error) => {
    if (!signal.aborted) showError(error);
  });
  if (signal.aborted) return;
  main.ariaBusy = "false";
  main.replaceChildren(createElement("div", { class: "stack" }, content));
}

document.querySelector("#sign-out").addEventListener("click", signOut);
addEventListener("hashchange", renderRoute);
renderRoute();
