// A thread that is sent kept subtrees, and answers each with the hash of its value, or why it has none.
import { openSync } from "node:fs";
import { parentPort, workerData } from "node:worker_threads";
import { hexHash } from "./bytes.js";
import { encodeValue } from "./encoding.js";
import { layOutInputs } from "./infolder.js";
import { openInputs } from "./inputs.js";
import { fillKeptFolder } from "./kept.js";
import { Workshop } from "./remake.js";
import { runShard } from "./shard.js";
import { FileStore } from "./store.js";
import { Failure, Overflow, fold, leaf } from "./tree.js";

/**
 * @typedef {{hash?: string, reason?: string}} Answer
 * @typedef {import("./shard.js").Program} Program
 * @typedef {Omit<Program, "inputs"> & {inputs: import("./inputs.js").Stored[]}} Job
 */

const archive = openSync(workerData.path, "r");
const workshop = new Workshop(new FileStore(workerData.folder, workerData.threads), runSource);
const program = programOf(workerData.job);
const { outputs } = program.contract;

/** @param {Job} job @returns {Program} */
function programOf({ contract, module, inputs: stored }) {
  const inputs = layOutInputs(contract.inputs, stored, openInputs(archive, stored));
  contract.inputs.forEach(({ name, source }, i) => {
    const [folder, { digests }] = [inputs.root.find(name), stored[i]];
    if (!folder || !digests || !source) return;
    fillKeptFolder(folder, digests, (shard, digest) => workshop.open({ source: source.contract, output: source.output, shard, ...digest }));
  });
  return { contract, module, inputs };
}

/** @type {import("./remake.js").Run} */
function runSource(hash, shard) {
  const source = programOf(workerData.sources.get(hash));
  const files = runShard(source, shard);
  leaf(source.contract.outputs, files); // any of its outputs may fail the shard
  return new Map(source.contract.outputs.flatMap(({ name, reduce }, i) => (reduce === "files" ? [[name, files[i]]] : [])));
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
