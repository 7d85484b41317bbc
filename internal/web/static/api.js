// The pool's HTTP API, as the page uses it. docs/api.md describes the fields.

/**
 * @typedef {{name: string, role: "analyst" | "operator"}} Account
 * @typedef {{
 *   job: string, name?: string, state: string, analyst: string, assurance: string, group?: string,
 *   labels?: string[], shared_with?: string[], extends?: string, stopped_as?: string, stopped_from?: string, has_report?: boolean, earlier_report?: boolean, work_kept?: boolean,
 *   shards: number, accepted: number, screened: number, runs: number,
 *   contract_hash: string, result_hash?: string, waiting?: string, seconds_left?: number,
 *   failed_shard?: number, failure?: string, log?: string, dispute?: {first_shard: number, shards: number, source?: string},
 *   submitted: string, ended?: string, members?: Members, set?: string, place?: string
 * }} Job a job, or with `members` a set
 * @typedef {{kind: string, count: number, ended: number, done: number, failed?: number, paused?: number, partial?: boolean, more_to_come?: boolean, time_covers?: string, jobs?: Job[], earlier?: Job[]}} Members
 * @typedef {{name: string, rows: number, length: number, summary?: "means" | "histogram", columns?: string[], cells: string[][], low: number[], high: number[], file_bytes?: number}} Preview
 * @typedef {{
 *   enrolled: number, connected: number, owners: number, slots: number, busy: number,
 *   standings: Record<string, number>, versions: Record<string, number>, platforms: Record<string, number>
 * }} Fleet
 * @typedef {{name: string, address: string, role: string, reachable: boolean}} Coordinator
 * @typedef {{severity: string, subject: string, message: string}} Finding
 * @typedef {{id: number, name: string, owner: string, why: string, verdicts?: {job: string, time: string}[]}} Worker
 * @typedef {{
 *   owners: {name: string, workers: number, connected: number, slots: number, caught: number}[],
 *   samples: Sample[], now: string
 * }} Activity
 * @typedef {{time: string, seconds: number, shards_per_second: number, agents: number, slots: number, busy_slots: number, stored_bytes: number}} Sample
 * @typedef {{header: string[], rows: string[][], parameters: number, left_out?: number}} SweepTable
 */

// `tidepool web` names a folder for each session, so that no other server on this machine is sent its cookie.
export const prefix = () => `${localStorage.getItem("folder") ?? "."}/api/v1`;

// Longer than a fail-over, so that only a real outage is shown as one.
const timeoutMs = 10_000;

export class Refusal extends Error {
  /**
   * @param {number} status
   * @param {string} message
   * @param {boolean} busy the pool works, but has more than it can take
   */
  constructor(status, message, busy) {
    super(message);
    this.status = status;
    this.busy = busy;
  }
}

/**
 * @param {string} path
 * @param {RequestInit} [options]
 * @returns {Promise<any>} the answer's JSON
 */
export async function call(path, options) {
  const response = await fetch(prefix() + path, { signal: AbortSignal.timeout(timeoutMs), ...options });
  const folder = response.headers.get("Tidepool-Folder");
  if (folder) localStorage.setItem("folder", folder);
  const body = await response.json();
  if (!response.ok) throw new Refusal(response.status, body.error, !!body.retry_after);
  return body;
}
