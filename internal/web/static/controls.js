// What an analyst can do to one of their jobs. Each control is a form that names its action.

import { change } from "./api.js";
import { card, element, foreign, form, input } from "./dom.js";

/** @typedef {import("./api.js").Job} Job */

/**
 * Each returns the job to show next.
 * @type {Record<string, (path: string, value: string) => Promise<Job | undefined>>}
 */
const actions = {
  pause: (path) => change("PATCH", path, { paused: true }),
  resume: (path, timeout) => change("PATCH", path, { paused: false, timeout }),
  cancel: async (path) => (confirm("Cancel this job for good? Its work is lost.") ? change("POST", `${path}/cancel`) : undefined),
  extend: (path, shards) => change("POST", `${path}/extend`, { shards: wholeNumber(shards), key: `page-${path}-${wholeNumber(shards)}` }),
  share: (path, name) => change("PATCH", path, { share: [name] }),
  unshare: (path, name) => change("PATCH", path, { unshare: [name] }),
};

/** @type {(text: string) => number} */
function wholeNumber(text) {
  if (!/^(\d+|\d{1,3}([,_ ]\d{3})+)$/.test(text)) throw new RangeError(`${text} is not a whole number of shards`);
  return Number(text.replace(/\D/g, ""));
}

/**
 * @param {string} action
 * @param {string} job
 * @param {string} value what was typed into the form
 * @returns {Promise<Job | undefined>}
 */
export const act = (action, job, value) => actions[action](`/jobs/${encodeURIComponent(job)}`, value);

/** @type {(job: Job) => HTMLElement} */
export function controls(job) {
  const stopped = job.state === "paused" || job.work_kept;
  const others = (job.shared_with ?? []).map((name) => form("unshare", ["Stop sharing with ", foreign(name)], input("hidden", "", name)));
  return card("Manage", element("div.controls",
    job.state === "running" && form("pause", ["Pause"]),
    stopped && form("resume", ["Resume"], job.work_kept && input("text", "New time-out, such as 4h")),
    (stopped || job.state === "running") && form("cancel", ["Cancel"]),
    job.state === "sealed" && !job.dispute && form("extend", ["Extend"], input("text", "Shards in all")),
    form("share", ["Share"], input("text", "An analyst's name")),
    ...others));
}
