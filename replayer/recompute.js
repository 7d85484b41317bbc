// spec.md: "Replaying".
import { once } from "node:events";
import { Worker } from "node:worker_threads";
import { admit } from "./admission.js";
import { Refusal, hexHash } from "./bytes.js";
import { RESOURCE_LIMITS, compile } from "./shard.js";
import { withTemporaryFolder } from "./store.js";
import { SUBMITTED, compileSubmitted } from "./submitted.js";

/**
 * @typedef {import("./contract.js").Span & {reason: string}} Mismatch
 * @typedef {(recipe: import("./export.js").Recipe) => Pick<import("./worker.js").Job, "module" | "admitted">} Compile
 */

/**
 * Returns the first kept subtree that is not as the export says. If there is none, it computes them all again with
 * the kernel as submitted, and refuses that kernel unless it gives the same. First it refuses one that is not the source of the other.
 * @param {import("./export.js").Export} claimed @param {number} threads
 * @param {(shards: number) => void} [onProgress] is told how many shards have matched so far, with each kernel in turn
 * @returns {Promise<Mismatch | undefined>}
 */
export async function findMismatch(claimed, threads, onProgress) {
  /** The steps of a chain mostly share their kernel. @type {Map<Buffer, Buffer | undefined>} */
  const admitted = new Map();
  for (const { folder, submitted, kernel } of [...claimed.sources.values(), claimed]) {
    if (!admitted.has(submitted)) admitted.set(submitted, admit(submitted));
    if (!admitted.get(submitted)?.equals(kernel)) throw new Refusal(folder + SUBMITTED, "admitting it does not give kernel.wasm");
  }
  const mismatch = await recompute(claimed, ({ kernel }) => ({ module: compile(kernel) }), threads, onProgress);
  if (mismatch) return mismatch;
  /** @type {Compile} */
  const asSubmitted = ({ submitted, kernel, contract }) => ({
    module: compileSubmitted(submitted, contract.memoryBytes),
    admitted: contract.mayFail ? compile(kernel) : undefined,
  });
  const other = await recompute(claimed, asSubmitted, threads, onProgress);
  if (other) throw new Refusal(SUBMITTED, `it does not compute what kernel.wasm does, from shard ${other.start} on`);
}

/**
 * Computes the kept subtrees from their shards, and returns the first that is not as the export says.
 * @param {import("./export.js").Export} claimed @param {Compile} moduleOf @param {number} threads
 * @param {(shards: number) => void} [onProgress]
 * @returns {Promise<Mismatch | undefined>}
 */
function recompute(claimed, moduleOf, threads, onProgress) {
  const inFolder = (/** @type {string | undefined} */ folder) => recomputeIn(folder, claimed, moduleOf, Math.min(threads, claimed.subtrees.length), onProgress);
  return claimed.sources.size > 0 ? withTemporaryFolder(inFolder) : inFolder(undefined);
}

/**
 * @param {string | undefined} folder for the sources' files
 * @param {import("./export.js").Export} claimed @param {Compile} moduleOf @param {number} threads
 * @param {(shards: number) => void} [onProgress]
 */
async function recomputeIn(folder, claimed, moduleOf, threads, onProgress) {
  const { path, subtrees } = claimed;
  /** @param {import("./export.js").Recipe} recipe @returns {import("./worker.js").Job} */
  const jobOf = (recipe) => ({ contract: recipe.contract, inputs: recipe.inputs, ...moduleOf(recipe) });
  const sources = new Map([...claimed.sources].map(([hash, source]) => [hash, jobOf(source)]));
  const options = { workerData: { job: jobOf(claimed), sources, path, folder, threads }, resourceLimits: RESOURCE_LIMITS };
  const script = new URL("worker.js", import.meta.url);
  const workers = Array.from({ length: threads }, () => new Worker(script, options));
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
