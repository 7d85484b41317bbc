// Asks the pool for changes, one at a time and in the order of the clicks, across all tabs.
//
// A request that got no answer may still arrive, and undo a later one. So a change is stored, even across
// a reload, until the pool has decided on it, and the next one is not sent before that.

import { call, Refusal } from "./api.js";

/**
 * `deed` is the change in the analyst's words.
 * @typedef {{id: string, method: string, path: string, body?: string, deed: string}} Change
 */

// It names both the stored change and the lock. One that is found stored under the lock has had no answer.
const undecidedKey = "undecided-change";

/** An error that says why a change has not left this browser. */
export class NotSent extends Error {}

/** @type {() => Change | null} */
const undecided = () => JSON.parse(localStorage.getItem(undecidedKey) ?? "null");

/** Its session has ended, so the pool refuses every copy of it. */
export const forgetUndecided = () => localStorage.removeItem(undecidedKey);

/** @type {(error: unknown) => boolean} */
const decides = (error) => error instanceof Refusal && ![423, 429, 500, 502, 503, 504].includes(error.status);

/**
 * @param {Change} change
 * @param {Record<string, string>} [more] headers
 */
async function send({ id, method, path, body }, more) {
  try {
    const answer = await call(path, { method, body, headers: { "Tidepool-Page": "yes", "Tidepool-Request": id, ...more } });
    forgetUndecided();
    return answer;
  } catch (error) {
    if (decides(error)) forgetUndecided();
    throw error;
  }
}

/** @type {(text: string) => void} */
let tell = () => {};

/** @type {(listener: typeof tell) => void} */
export const onDoubtEnded = (listener) => void (tell = listener);

/**
 * Learns whether a change that got no answer has taken effect, and lets no copy of it do so later.
 * @param {Change} change
 */
async function withdraw(change) {
  try {
    await send(change, { "Tidepool-Withdraw": "yes" });
    tell(`${change.deed} was done after all.`);
  } catch (error) {
    if (!decides(error)) throw new NotSent(`${change.deed} still has no answer, and may or may not have been done`);
    if (/** @type {Refusal} */ (error).status !== 401) tell(`${change.deed} was not done. Try it again.`);
  }
}

/** Tries once to learn what became of a change that got no answer, unless the page is busy with one. */
export function endDoubt() {
  navigator.locks.request(undecidedKey, { ifAvailable: true }, async (lock) => {
    const change = lock && undecided();
    if (change) await withdraw(change).catch(() => {});
  });
}

/**
 * @param {string} deed
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<any>} the answer's JSON
 */
export function change(deed, method, path, body) {
  const next = { id: crypto.randomUUID(), method, path, body: body && JSON.stringify(body), deed };
  return navigator.locks.request(undecidedKey, async () => {
    const earlier = undecided();
    if (earlier) await withdraw(earlier);
    if (earlier?.deed === deed && earlier.body === next.body) tell(""); // this click tries it again
    localStorage.setItem(undecidedKey, JSON.stringify(next));
    return send(next);
  });
}
