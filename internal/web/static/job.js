// One job with its results, or one set with its jobs.

import { call, prefix } from "./api.js";
import { controls } from "./controls.js";
import { card, chart, count, element, foreign, link, table, tile, when } from "./dom.js";
import { jobCount, jobTable, lastList, noun, outlook, percentDone, progressBar, runsPerShard, shardsDone, stateBadges, title } from "./jobs.js";
import { keptCard } from "./kept.js";
import { sweepCards } from "./sweep.js";

// The page asks every two seconds, so it lists only so many of a set's jobs.
const listedJobs = 500;

/** @typedef {import("./api.js").Job} Job */
/** @typedef {import("./api.js").Preview} Preview */
/** @typedef {{provisional_shards?: number, failed_shards?: number[], failed_count?: number, missing?: string, outputs: Preview[]}} Previews */

// Provisional outputs cost the pool a fold, so they are fetched less often than progress.
const provisionalMs = 15_000;

// Large outputs may have to wait for their turn, and the rest of the page does not wait with them.
const previewPatienceMs = 1500;

/** @type {{job: string, key?: string, asked?: Promise<unknown>, previews: Previews}} */
let cached = { job: "", previews: { outputs: [] } };

/** @type {(job: Job) => Promise<Previews>} */
async function previewsOf(job) {
  if (job.members || job.state === "failed" || job.state === "cancelled") return { outputs: [] };
  const [name, key] = [`${job.job} ${job.state}`, `${job.ended ?? Math.floor(performance.now() / provisionalMs)}`];
  if (cached.job !== name) cached = { job: name, previews: { outputs: [], missing: "The outputs are on their way." } };
  const entry = cached;
  if (entry.key !== key) {
    entry.key = key;
    const asked = call(`/jobs/${job.job}/preview`).then(
      (previews) => entry.asked === asked && Object.assign(entry, { previews }),
      (error) => Object.assign(entry, { key: undefined, previews: { outputs: [], missing: `The outputs cannot be shown now: ${error.message}` } }));
    entry.asked = asked;
    await Promise.race([asked, new Promise((resolve) => setTimeout(resolve, previewPatienceMs))]);
  }
  return entry.previews;
}

/** @type {(id: string) => HTMLElement} */
const jobLink = (id) => link(`#job=${id}`, element("code", id));

/** @type {(output: Preview) => HTMLElement} */
function summaryCard(output) {
  const along = output.summary === "means" ? "The means in order." : "The count in each bin.";
  return element("section.card.output",
    element("h2", element("code", output.name)),
    output.high.length > 1 && element("figure", chart(output.low, output.high), element("figcaption", along)),
    table((output.columns ?? []).map((name, i) => (i ? `${name} ` : name)), output.cells),
    element("small",
      output.cells.length < output.rows && `These are the first ${output.cells.length} of ${count(output.rows)} means. `,
      "The CSV and JSON have the sums behind these figures. ", element("code", "tidepool outputs --tables"), " saves the figures themselves."));
}

/** @type {(output: Preview) => HTMLElement} */
function outputCard(output) {
  if (output.summary) return summaryCard(output);
  const headings = ["Row", ...(output.cells[0] ?? []).map((_, i) => `${output.columns?.[i] ?? i} `)];
  const along = output.rows === 1 ? "The values in order." : "The first value of each row.";
  const [rows, columns] = [output.cells.length, headings.length - 1];
  const cut = [rows < output.rows && `${rows} of ${count(output.rows)} rows`, rows > 0 && columns < output.length && `${columns} of ${count(output.length)} columns`];
  return element("section.card.output",
    element("h2", element("code", output.name), ` ${count(output.rows)} × ${count(output.length)}`),
    output.high.length > 1 && element("figure", chart(output.low, output.high), element("figcaption", along)),
    table(headings, output.cells.map((cells, row) => [String(row), ...cells])),
    cut.some(Boolean) && element("small", `This is the first ${cut.filter(Boolean).join(" and ")}. The CSV and JSON have them all.`));
}

/** @type {(job: Job, previews: Previews) => import("./dom.js").Child[]} */
function notices(job, previews) {
  const dispute = job.dispute;
  return [
    dispute && element("p.notice.problem",
      `Disputed: shards ${count(dispute.first_shard)} to ${count(dispute.first_shard + dispute.shards - 1)} ` +
      (dispute.source ? `of job ${dispute.source}, on which it rests, ` : "") +
      "gave another answer when run again, so this result may be wrong. " +
      `Export ${job.members ? "that job" : "it"} as evidence and replay that, or submit it again.`),
    job.kept_shards && element("p.notice.warning", `Its first ${count(job.kept_shards)} shards are kept. The command tidepool stop makes a job of them.`),
    job.stopped_as && element("p.notice.warning", "This job was stopped early. Its work is kept in ", jobLink(job.stopped_as), "."),
    job.state === "failed" && element("p.notice.problem", `The ${noun(job)} failed: `, foreign(job.failure)),
    job.state === "screened" && element("p.notice.warning",
      "This result is screened, not sealed. ", element("code", `tidepool seal ${job.job}`), " buys the missing votes."),
    previews.missing && element("p.notice.warning", previews.missing),
    previews.failed_shards && element("p.notice.warning",
      `Shards are missing: ${count(previews.failed_count ?? 0)} failed, and added nothing to the outputs. ` +
      `They are ${previews.failed_shards.join(", ")}${previews.failed_count === previews.failed_shards.length ? "" : " and others, which the CSV and JSON list"}.`),
    previews.provisional_shards && element("p.notice.warning",
      `The outputs below are provisional. They cover the first ${count(previews.provisional_shards)} shards.`),
  ];
}

/** @type {(job: Job) => HTMLElement} */
function facts(job) {
  /** @type {[string, import("./dom.js").Child][]} */
  const all = [
    [job.members ? "Id" : "Job", element("code", job.job)],
    ["Part of", job.set && jobLink(job.set)],
    ["Contract hash", job.contract_hash && element("code", job.contract_hash)],
    ["Result hash", job.result_hash && element("code", job.result_hash)],
    ["Extends", job.extends && jobLink(job.extends)],
    ["Submitted", `${when(job.submitted)} by ${job.analyst}`],
    ["Ended", job.ended && when(job.ended)],
    ["Labels", foreign(job.labels?.join(", "))],
    ["Shared with", job.shared_with?.join(", ")],
    ["Group", foreign(job.group)],
  ];
  return element("dl", ...all.flatMap(([name, value]) => (value ? [element("dt", name), element("dd", value)] : [])));
}

/**
 * @param {string} id
 * @param {string} analyst who is signed in
 * @param {URLSearchParams} address
 * @returns {Promise<HTMLElement[]>}
 */
export async function jobView(id, analyst, address) {
  /** @type {Job} */
  const job = await call(`/jobs/${encodeURIComponent(id)}?jobs=${listedJobs}`);
  const previews = await previewsOf(job);
  const sweep = job.members?.kind === "sweep" ? await sweepCards(job, analyst, address) : undefined;
  const path = `${prefix()}/jobs/${job.job}`;
  const report = job.earlier_report ? "an earlier run's report" : "the report";
  const downloads = element("nav",
    job.has_report && link(`${path}/report`, `Open ${report}`, job.earlier_report ? "a.button" : "a.button.primary"),
    job.has_report && !job.dispute && link(`${path}/report?raw=true`, `Download ${report}`, "a.button"),
    job.result_hash && link(`${path}/export${job.dispute ? "?disputed=true" : ""}`, job.dispute ? "Export as evidence" : "Export for replay", "a.button"),
    previews.outputs.length > 0 && link(`${path}/outputs?format=csv`, "CSV", "a.button"),
    previews.outputs.length > 0 && link(`${path}/outputs?format=json`, "JSON", "a.button"));
  return [
    element("div.title", link(lastList, "← All jobs"), element("h1", foreign(title(job)), stateBadges(job)), downloads),
    element("div.stack", ...notices(job, previews)),
    element("div.tiles",
      tile("Progress", percentDone(job), progressBar(job), element("small", outlook(job))),
      tile("Shards done", count(shardsDone(job)), element("small", `of ${count(job.shards)}`)),
      job.members
        ? tile("Jobs ended", count(job.members.ended), element("small", `of ${jobCount(job.members)}`))
        : tile("Runs a shard", runsPerShard(job), element("small", `${count(job.runs)} runs`)),
      tile("Assurance", job.assurance)),
    element("div.stack", ...(sweep?.cards ?? [])),
    element("div.stack", job.analyst === analyst && controls(job)),
    card("Record", facts(job)),
    element("div.stack",
      !sweep?.listsVariants && job.members?.jobs && card(job.members.jobs.length < job.members.count ? `Its first ${count(listedJobs)} jobs` : "Its jobs", jobTable(job.members.jobs, analyst)),
      job.members?.earlier && card("Earlier jobs that are unfinished", jobTable(job.members.earlier, analyst)),
      job.log && card(`The end of ${job.members ? "the failing shard" : `shard ${job.failed_shard}`}'s log`, element("div.log", element("pre", job.log))),
      ...previews.outputs.map((output) =>
        (output.file_bytes === undefined ? outputCard(output) : keptCard(job, output.name, previews.provisional_shards ?? job.shards, output.file_bytes)))),
  ];
}
