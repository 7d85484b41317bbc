// What an analyst can do to one of their jobs. Each control is a form that names its action.

import { change } from "./changes.js";
import { card, element, foreign, form, input } from "./dom.js";
import { noun, unfinished } from "./jobs.js";
import { download } from "./kept.js";

/** @typedef {import("./api.js").Job} Job */

// An extension's key lasts until the pool has answered. So a retry makes no second job, and a later wish makes a new one.
let extensions = crypto.randomUUID();

/** @type {(deed: string, path: string, shards: number) => Promise<Job>} */
async function extend(deed, path, shards) {
  const job = await change(deed, "POST", `${path}/extend`, { shards, key: `page-${extensions}-${path}-${shards}` });
  extensions = crypto.randomUUID();
  return job;
}

/**
 * Each returns the job to show next.
 * @type {Record<string, (deed: string, path: string, value: string, noun: string, name: string) => Promise<Job | undefined>>}
 */
const actions = {
  pause: (deed, path) => change(deed, "PATCH", path, { paused: true }),
  resume: (deed, path, timeout) => change(deed, "PATCH", path, { paused: false, timeout }),
  cancel: async (deed, path, _, what) =>
    (confirm(`Cancel ${what} for good? ${what === "this job" ? "Its work" : "The work of its unfinished jobs"} is lost.`) ? change(deed, "POST", `${path}/cancel`) : undefined),
  extend: (deed, path, shards) => extend(deed, path, wholeNumber(shards, "a whole number of shards")),
  download: (_, path, shard, __, output) => download(path, output, wholeNumber(shard, "a shard's number")),
  share: (deed, path, name) => change(deed, "PATCH", path, { share: [name] }),
  unshare: (deed, path, name) => change(deed, "PATCH", path, { unshare: [name] }),
};

/** @type {(text: string, what: string) => number} */
function wholeNumber(text, what) {
  if (!/^(\d+|\d{1,3}([,_ ]\d{3})+)$/.test(text)) throw new RangeError(`${text} is not ${what}`);
  return Number(text.replace(/\D/g, ""));
}

/**
 * @param {string} deed how to name it in a message
 * @param {string} action
 * @param {string} job
 * @param {string} value what was typed into the form
 * @param {string} what how to name the job or set in a question. A row of a list may have moved under the pointer.
 * @param {string} name that of the output which the form is about, if any
 * @returns {Promise<Job | undefined>}
 */
export const act = (deed, action, job, value, what, name) => actions[action](deed, `/jobs/${encodeURIComponent(job)}`, value, what, name);

/** @type {(job: Job) => HTMLElement} */
export function controls(job) {
  const stopped = job.state === "paused" || job.work_kept;
  /** @type {(action: string, caption: string, field?: import("./dom.js").Child) => HTMLElement} */
  const control = (action, caption, field) => form({ action, job: job.job, noun: noun(job) }, [caption], field);
  const others = (job.shared_with ?? []).map((value) => form({ action: "unshare", job: job.job, noun: noun(job), value }, ["Stop sharing with ", foreign(value)]));
  return card("Manage", element("div.controls",
    job.state === "running" && control("pause", "Pause"),
    stopped && control("resume", "Resume", job.work_kept && input("text", "New time-out, such as 4h")),
    unfinished(job) && control("cancel", "Cancel"),
    job.state === "sealed" && !job.dispute && !job.members && control("extend", "Extend", input("text", "Shards in all")),
    control("share", "Share", input("text", "An analyst's name")),
    ...others));
}
