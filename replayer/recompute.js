// spec.md: "Replaying".
import { once } from "node:events";
import { Worker } from "node:worker_threads";
import { hexHash } from "./bytes.js";
import { RESOURCE_LIMITS, compile } from "./shard.js";

/** @typedef {import("./contract.js").Span & {reason: string}} Mismatch */

/**
 * Computes the kept subtrees from their shards, and returns the first that is not as the export says.
 * @param {import("./export.js").Export} claimed @param {number} threads
 * @param {(shards: number) => void} [onProgress] is told how many shards have matched so far
 * @returns {Promise<Mismatch | undefined>}
 */
export async function findMismatch({ contract, kernel, inputs, subtrees }, threads, onProgress) {
  const options = { workerData: { contract, module: compile(kernel), inputs }, resourceLimits: RESOURCE_LIMITS };
  const script = new URL("worker.js", import.meta.url);
  const workers = Array.from({ length: Math.min(threads, subtrees.length) }, () => new Worker(script, options));
  /** @type {Mismatch[]} */
  const mismatches = [];
  let [next, matched] = [0, 0];

  // Subtrees start in order, and each that starts is finished. So none before a mismatch is left out.
  const drive = async (/** @type {Worker} */ worker) => {
    while (next < subtrees.length && mismatches.length === 0) {
      const { start, size, encoding } = subtrees[next++];
      worker.postMessage({ start, size });
      const answer = /** @type {import("./worker.js").Answer} */ ((await once(worker, "message"))[0]);
      if (answer.hash === hexHash(encoding)) {
        matched += size;
        onProgress?.(matched);
      } else {
        mismatches.push({ start, size, reason: answer.reason ?? "their value is not the one in subtrees.bin" });
      }
    }
  };
  try {
    await Promise.all(workers.map(drive));
  } finally {
    await Promise.all(workers.map((worker) => worker.terminate()));
  }
  return mismatches.sort((a, b) => a.start - b.start)[0];
}
