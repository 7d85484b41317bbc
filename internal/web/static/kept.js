// The files that a job keeps for one output.

import { Refusal, prefix } from "./api.js";
import { bytes, count, element, form, input } from "./dom.js";

/**
 * @param {import("./api.js").Job} job
 * @param {string} name the output's
 * @param {number} shards how many the size covers
 * @param {number} size
 * @returns {HTMLElement}
 */
export function keptCard(job, name, shards, size) {
  const ready = job.state === "sealed" || job.state === "screened";
  return element("section.card.output",
    element("h2", element("code", name), ` ${count(shards)} ${shards === 1 ? "file" : "files"}, ${bytes(size)}`),
    ready && element("div.controls", form({ action: "download", job: job.job, name }, ["Download its file"], input("text", `A shard, 0 to ${count(shards - 1)}`))),
    ready
      ? element("small", element("code", `tidepool outputs ${job.job} --files FOLDER`), " fetches them all.")
      : element("small", "They can be downloaded once the job has its result."));
}

/**
 * Asks for the file's digest first, so that a refusal does not take the page's place.
 * @type {(job: string, output: string, shard: number) => Promise<undefined>}
 */
export async function download(job, output, shard) {
  const path = `${prefix()}${job}/kept/${encodeURIComponent(output)}`;
  const response = await fetch(`${path}/digests?first=${shard}&last=${shard}`);
  if (!response.ok) throw new Refusal(response.status, (await response.json()).error);
  location.assign(`${path}/${shard}`);
}
