// The list of jobs.

import { call } from "./api.js";
import { badge, bar, card, count, duration, element, foreign, link, percent, table, when } from "./dom.js";

/** @typedef {import("./api.js").Job} Job */

/** @type {(job: Job) => number} */
export const shardsDone = (job) => (job.assurance === "screening" ? job.screened : job.accepted);

/** @type {(job: Job) => HTMLElement} */
export const stateBadges = (job) => element("span.badges", badge(job.state), job.dispute && badge("disputed"));

/** @type {(job: Job) => HTMLElement} */
export const progressBar = (job) => bar([[job.state, shardsDone(job)]], job.shards);

/** @type {(job: Job) => string} */
export const runsPerShard = (job) => (shardsDone(job) > 0 ? (job.runs / shardsDone(job)).toFixed(2) : "–");

/**
 * Says in a few words what a job's bar does not.
 * @type {(job: Job) => string}
 */
export function outlook(job) {
  if (job.waiting) return job.waiting;
  if (job.seconds_left) return `about ${duration(job.seconds_left)} left`;
  if (job.failed_shard !== undefined) return `failed at shard ${count(job.failed_shard)}`;
  if (job.result_hash) return `result ${job.result_hash.slice(0, 12)}…`;
  return job.state === "screened" ? "not sealed" : "";
}

/** @type {(job: Job) => import("./dom.js").Child[]} */
function row(job) {
  const labels = (job.labels ?? []).map((label) => element("span.label", foreign(label)));
  const note = [percent(shardsDone(job), job.shards), outlook(job)].filter(Boolean).join(" · ");
  return [
    element("div.name", link(`#job=${job.job}`, foreign(job.name || job.job)), element("small", element("code", job.job), ...labels)),
    stateBadges(job),
    element("div.progress", progressBar(job), element("small", note)),
    count(job.shards),
    runsPerShard(job),
    element("div.nowrap", when(job.submitted), element("small", foreign(job.analyst))),
  ];
}

/**
 * @param {string} after where the page starts
 * @returns {Promise<HTMLElement[]>}
 */
export async function jobList(after) {
  /** @type {{jobs: Job[], next?: string}} */
  const page = await call(`/jobs?${new URLSearchParams({ after, limit: "25" })}`);
  const list = page.jobs.length === 0
    ? element("p.empty", "No jobs yet. Start one with ", element("code", "tidepool submit job.toml"), ".")
    : table(["Job", "State", "Progress", "Shards ", "Runs a shard ", "Submitted"], page.jobs.map(row));
  const pages = element("nav", after && link("#", "Newest", "a.button"), page.next && link(`#after=${page.next}`, "Older", "a.button"));
  return [card("Jobs", list, pages)];
}
