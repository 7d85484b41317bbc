// The list of jobs.

import { call, prefix } from "./api.js";
import { badge, bar, card, count, duration, element, foreign, form, input, link, percent, table, when } from "./dom.js";

/** @typedef {import("./api.js").Job} Job */

/** @type {(job: Job) => number} */
export const shardsDone = (job) => (["screening", "paired"].includes(job.assurance) ? job.screened : job.accepted);

/** @type {(job: Job) => HTMLElement} */
export const stateBadges = (job) => element("span.badges", badge(job.state), job.dispute && badge("disputed"));

/** @type {(job: Job) => [number, number]} */
const progress = (job) => (job.members ? [job.members.done, 1] : [shardsDone(job), job.shards]);

/** @type {(job: Job) => string} */
export const percentDone = (job) => percent(...progress(job));

/** @type {(job: Job) => HTMLElement} */
export const progressBar = (job) => bar([[job.state, progress(job)[0]]], progress(job)[1]);

/** @type {(job: Job) => string} */
export const noun = (job) => job.members?.kind ?? "job";

/** @type {(members: import("./api.js").Members) => string} */
export const jobCount = ({ count: jobs, more_to_come, partial, failed, paused }) => [
  `${count(jobs)} ${jobs === 1 ? "job" : "jobs"}${more_to_come ? " so far" : ""}`,
  partial && "and others that are not shared with you", failed && `${count(failed)} failed`, paused && `${count(paused)} paused`,
].filter(Boolean).join(", ");

/** @type {(job: Job) => string} */
export const title = (job) => job.name?.trim() || job.job;

/**
 * An extension has shards whose runs are another job's, and a stopped job's heir has runs of shards that it lacks.
 * @type {(job: Job) => string}
 */
export const runsPerShard = (job) => (shardsDone(job) > 0 && !job.members && !job.extends && !job.stopped_from ? (job.runs / shardsDone(job)).toFixed(2) : "–");

/**
 * Says in a few words what a job's bar does not.
 * @type {(job: Job) => string}
 */
export function outlook(job) {
  if (job.waiting) return job.waiting;
  const { more_to_come, time_covers } = job.members ?? {};
  if (job.seconds_left) return `about ${duration(job.seconds_left)}${time_covers === "foreseen" ? " or more" : ""} left${more_to_come && !time_covers ? " for its jobs so far" : ""}`;
  if (job.failed_shard !== undefined) return `failed at shard ${count(job.failed_shard)}`;
  if (job.result_hash) return `result ${job.result_hash.slice(0, 12)}…`;
  return job.state === "screened" ? "not sealed" : "";
}

/** @type {(job: Job) => boolean} */
export const unfinished = (job) => job.state === "running" || job.state === "paused" || !!job.work_kept;

/**
 * @param {Job[]} jobs
 * @param {string} analyst who is signed in
 * @returns {HTMLElement}
 */
export const jobTable = (jobs, analyst) =>
  element("div.jobs", table(["Job", "State", "Progress", "Shards ", "Runs a shard ", "Submitted"], jobs.map((job) => row(job, analyst))));

/** @type {(job: Job, analyst: string) => import("./dom.js").Child[]} */
function row(job, analyst) {
  const labels = (job.labels ?? []).map((label) => element("span.label", foreign(label)));
  const note = [percentDone(job), outlook(job)].filter(Boolean).join(" · ");
  const shortcuts = job.members && element("div.controls",
    job.has_report && link(`${prefix()}/jobs/${job.job}/report`, job.earlier_report ? "Earlier report" : "Report", "a.button"),
    job.analyst === analyst && unfinished(job) && form({ action: "cancel", job: job.job, noun: noun(job), name: title(job) }, ["Cancel"]));
  return [
    element("div.name", link(`#job=${job.job}`, foreign(title(job))),
      element("small", element("code", job.job), job.members && ` ${noun(job)} of ${jobCount(job.members)}`, ...labels)),
    stateBadges(job),
    element("div.progress", progressBar(job), element("small", note), shortcuts),
    count(job.shards),
    runsPerShard(job),
    element("div.nowrap", when(job.submitted), element("small", foreign(job.analyst))),
  ];
}

const states = ["", "running", "paused", "sealed", "screened", "failed", "cancelled"];

/**
 * @param {URLSearchParams} address
 * @param {Record<string, string>} changes
 * @returns {string} the address of the first page of a list, with some of its terms changed
 */
export function listAddress(address, changes) {
  const terms = { search: address.get("search") ?? "", state: address.get("state") ?? "", ...changes };
  return `#${new URLSearchParams(Object.entries(terms).filter(([, value]) => value))}`;
}

/** The address of the list that was shown last, to go back to. */
export let lastList = "#";

/** @type {(address: URLSearchParams, analyst: string) => Promise<HTMLElement[]>} */
export async function jobList(address, analyst) {
  lastList = `#${address}`;
  const [search, state, after] = ["search", "state", "after"].map((term) => address.get(term) ?? "");
  /** @type {{jobs: Job[], next?: string}} */
  const page = await call(`/jobs?${new URLSearchParams({ search, state, after, sets: "true", limit: "25" })}`);
  const filters = element("div.controls",
    form({ action: "search" }, ["Search"], input("search", "Name, label or id", search)),
    element("nav", ...states.map((word) => link(listAddress(address, { state: word }), word || "all", word === state ? "a.chip.chosen" : "a.chip"))));
  const none = search || state ? ["No job matches."] : ["No jobs yet. Start one with ", element("code", "tidepool submit job.toml"), "."];
  const list = page.jobs.length === 0 ? element("p.empty", ...none) : jobTable(page.jobs, analyst);
  const pages = element("nav",
    after && link(listAddress(address, {}), "Newest", "a.button"), page.next && link(listAddress(address, { after: page.next }), "Older", "a.button"));
  return [card("Jobs", filters, list, pages)];
}
