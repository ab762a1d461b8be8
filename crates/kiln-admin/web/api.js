// Requests to the admin API. The token lasts as long as the browser tab.

export const TOKEN_KEY = "kiln-token";
const ROLES = ["viewer", "listener", "approver", "administrator"];

export class UnauthorizedError extends Error {}

/** The operator's `name` and `role`, or null before sign-in. */
export let session = null;

export const hasRole = (role) => ROLES.indexOf(session?.role) >= ROLES.indexOf(role);

/** Behind an authenticating proxy, this succeeds without a token. */
export async function openSession() {
  session ??= await fetchJson("session");
}

export function closeSession() {
  session = null;
  sessionStorage.clear();
}

/** Sends a GET, or a POST if there is a `body`. Throws on an error status. */
export async function sendRequest(path, body, timeoutMs = 60_000) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const response = await fetch(`api/${path}`, {
    method: body ? "POST" : "GET",
    headers: {
      ...(token && { authorization: `Bearer ${token}` }),
      "content-type": "application/json",
    },
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(timeoutMs),
  }).catch(() => {
    throw new Error("The console's server did not answer. Check your connection.");
  });
  if (response.ok) return response;
  if (response.status === 401) throw new UnauthorizedError(token ? "The token is not valid." : "");
  const { error } = await response.json().catch(() => ({}));
  throw new Error(error ?? `The request failed with status ${response.status}.`);
}

export async function fetchJson(...request) {
  return (await sendRequest(...request)).json();
}
