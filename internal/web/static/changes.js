// Asks the pool for changes, in the order of the clicks.
//
// A request that got no answer may still arrive, and undo a later one. So the last change is stored, for all tabs
// and across a reload, until the pool has decided on it, and the next one is not sent before that.

import { call, heedsIds, Refusal, timeoutMs } from "./api.js";

/**
 * `deed` is the change in the analyst's words. `wantedUntil` is when its sender stops waiting for it.
 * @typedef {{id: string, method: string, path: string, body?: string, deed: string, wantedUntil: number}} Change
 */

const undecidedKey = "undecided-change";

/** An error that says why a change has not left this browser. */
export class NotSent extends Error {}

/** @type {() => Change | null} */
const undecided = () => JSON.parse(localStorage.getItem(undecidedKey) ?? "null");

/** Its session has ended, so the pool refuses every copy of it. */
export const forgetUndecided = () => localStorage.removeItem(undecidedKey);

/** @type {(change: Change) => boolean} */
const isWanted = (change) => Date.now() < change.wantedUntil;

/** @type {(error: unknown) => boolean} */
const decides = (error) => error instanceof Refusal && ![423, 429, 500, 502, 503, 504].includes(error.status);

/**
 * Sends one copy of a change. One that is no longer wanted only asks whether another has taken effect, and lets none do so.
 * @param {Change} change
 */
async function send(change) {
  /** @type {Record<string, string>} */
  const headers = { "Tidepool-Page": "yes", "Tidepool-Request": change.id };
  if (!isWanted(change)) headers["Tidepool-Withdraw"] = "yes";
  const close = () => undecided()?.id === change.id && forgetUndecided();
  try {
    const answer = await call(change.path, { method: change.method, headers, body: change.body });
    close();
    return answer;
  } catch (error) {
    if (decides(error)) close();
    throw error;
  }
}

/** @type {(text: string) => void} */
let tell = () => {};

/** @type {(listener: typeof tell) => void} */
export const onDoubtEnded = (listener) => void (tell = listener);

/** @type {Promise<void> | undefined} */
let settling;

/**
 * Has the pool decide on a change. All who wait share one request, so they go on in their order.
 * @param {Change} change
 */
function settle(change) {
  /** @type {(outcome: string) => void} */
  const end = isWanted(change) ? () => {} : (outcome) => tell(`${change.deed} ${outcome}`);
  settling ??= send(change).then(() => end("was done after all."), (error) => {
    if (!decides(error)) throw error;
    if (error.status !== 401) end("was not done. Try it again.");
  }).finally(() => (settling = undefined));
  return settling;
}

/** Tries once to learn what became of a change that got no answer. */
export function endDoubt() {
  const change = undecided();
  if (change && !isWanted(change)) settle(change).catch(() => {});
}

/**
 * @param {string} deed
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<any>} the answer's JSON
 */
export async function change(deed, method, path, body) {
  for (let earlier = undecided(); earlier; earlier = undecided()) {
    try {
      await settle(earlier);
    } catch {
      throw new NotSent(`${earlier.deed} still has no answer, and may or may not have been done`);
    }
    if (earlier.deed === deed && earlier.body === JSON.stringify(body)) tell(""); // this click tries it again
  }
  const change = { id: crypto.randomUUID(), method, path, body: body && JSON.stringify(body), deed, wantedUntil: Date.now() + timeoutMs };
  if (heedsIds) localStorage.setItem(undecidedKey, JSON.stringify(change));
  try {
    return await send(change);
  } finally {
    if (undecided()?.id === change.id) localStorage.setItem(undecidedKey, JSON.stringify({ ...change, wantedUntil: 0 }));
  }
}
