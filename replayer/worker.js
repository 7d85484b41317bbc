// A thread that is sent kept subtrees, and answers each with the hash of its value, or why it has none.
import { openSync } from "node:fs";
import { parentPort, workerData } from "node:worker_threads";
import { hexHash } from "./bytes.js";
import { encodeValue } from "./encoding.js";
import { openInputs } from "./inputs.js";
import { fillKeptFolder } from "./kept.js";
import { layOutInputs } from "./nodes.js";
import { runShard } from "./shard.js";
import { Failure, Overflow, fold, leaf } from "./tree.js";

/**
 * @typedef {{hash?: string, reason?: string}} Answer
 * @typedef {import("./shard.js").Program} Program
 * @typedef {Omit<Program, "inputs"> & {inputs: import("./inputs.js").Stored[]}} Job
 */

const archive = openSync(workerData.path, "r");
/** Each source comes after its own. @type {Map<string, Program>} */
const sources = new Map();
for (const [hash, job] of workerData.sources) sources.set(hash, programOf(job));
const program = programOf(workerData.job);
const { outputs } = program.contract;

/** @param {Job} job @returns {Program} */
function programOf({ contract, module, inputs: stored }) {
  const inputs = layOutInputs(contract.inputs, stored, openInputs(archive, stored));
  contract.inputs.forEach(({ name, source }, i) => {
    const [folder, { digests }, maker] = [inputs.root.find(name), stored[i], sources.get(source?.contract ?? "")];
    if (!folder || !digests || !maker) return;
    fillKeptFolder(folder, digests, (shard) => {
      const files = runShard(maker, shard);
      leaf(maker.contract.outputs, files); // any of its outputs may fail the shard
      return files[maker.contract.outputs.findIndex(({ name }) => name === source?.output)];
    });
  });
  return { contract, module, inputs };
}

/** @param {import("./contract.js").Span} subtree @returns {Answer} */
function compute(subtree) {
  let shard = subtree.start;
  try {
    const value = fold(outputs, subtree, ({ start, size }) => {
      shard = start;
      return size === 1 ? leaf(outputs, runShard(program, shard)) : undefined;
    });
    return { hash: hexHash(encodeValue(outputs, value)) };
  } catch (error) {
    if (error instanceof Failure) return { reason: `shard ${shard} fails: ${error.message}` };
    if (error instanceof Overflow) return { reason: error.message };
    throw error;
  }
}

parentPort?.on("message", (subtree) => parentPort?.postMessage(compute(subtree)));
