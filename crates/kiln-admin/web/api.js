// Requests to the admin API. The token lasts as long as the browser tab.

export const TOKEN_KEY = "kiln-token";
const REQUEST_TIMEOUT_MS = 60_000;

export class UnauthorizedError extends Error {}

/** Sends a GET, or a POST if there is a `body`. Throws on an error status. */
export async function sendRequest(path, body) {
  const response = await fetch(`api/${path}`, {
    method: body ? "POST" : "GET",
    headers: {
      authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`,
      "content-type": "application/json",
    },
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.ok) return response;
  if (response.status === 401) throw new UnauthorizedError("The token is not valid.");
  const { error } = await response.json().catch(() => ({}));
  throw new Error(error ?? `The request failed with status ${response.status}.`);
}

export async function fetchJson(path, body) {
  return (await sendRequest(path, body)).json();
}
