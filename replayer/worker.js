// A thread that is sent kept subtrees, and answers each with the hash of its value, or why it has none.
import { openSync } from "node:fs";
import { parentPort, workerData } from "node:worker_threads";
import { hexHash } from "./bytes.js";
import { encodeValue } from "./encoding.js";
import { layOutInputs } from "./infolder.js";
import { openInputs } from "./inputs.js";
import { fillKeptFolder } from "./kept.js";
import { Workshop } from "./remake.js";
import { TooDeep, runShard } from "./shard.js";
import { FileStore } from "./store.js";
import { Failure, Overflow, WrongSource, fold, valueOfShard } from "./tree.js";

/**
 * @typedef {{hash?: string, reason?: string}} Answer
 * @typedef {import("./shard.js").Program} Program
 * @typedef {Omit<Program, "inputs"> & {inputs: import("./inputs.js").Stored[], admitted?: WebAssembly.Module}} Job
 *   It has `admitted` if its module is the kernel as submitted, and shards may fail.
 */

const archive = openSync(workerData.path, "r");
const workshop = new Workshop(new FileStore(workerData.folder, workerData.threads), runSource);
const program = programOf(workerData.job);

/** @param {Job} job @returns {Program & Pick<Job, "admitted">} */
function programOf({ contract, module, admitted, inputs: stored }) {
  const inputs = layOutInputs(contract.inputs, stored, openInputs(archive, stored));
  contract.inputs.forEach(({ name, source }, i) => {
    const [folder, { digests }] = [inputs.root.find(name), stored[i]];
    if (!folder || !digests || !source) return;
    fillKeptFolder(folder, digests, (shard, digest) => workshop.open({ source: source.contract, output: source.output, shard, ...digest }));
  });
  return { contract, module, admitted, inputs };
}

/** Only the kernel as admitted can tell whether calls go too deep. @param {ReturnType<programOf>} program @param {number} shard */
function run(program, shard) {
  try {
    if (program.admitted) runShard({ ...program, module: program.admitted }, shard);
  } catch (error) {
    if (error instanceof TooDeep || !(error instanceof Failure)) throw error;
  }
  return runShard(program, shard);
}

/** @type {import("./remake.js").Run} */
function runSource(hash, shard) {
  const source = programOf(workerData.sources.get(hash));
  /** @type {Buffer[]} */
  let files = [];
  const { failed } = valueOfShard(source.contract, shard, () => (files = run(source, shard))); // any of its outputs may fail the shard
  if (failed.length > 0) files = source.contract.outputs.map(() => Buffer.alloc(0));
  return new Map(source.contract.outputs.flatMap(({ name, reduce }, i) => (reduce === "files" ? [[name, files[i]]] : [])));
}

/** @param {import("./contract.js").Span} subtree @returns {Answer} */
function compute(subtree) {
  let shard = subtree.start;
  try {
    const value = fold(program.contract.outputs, subtree, ({ start, size }) => {
      shard = start;
      return size === 1 ? valueOfShard(program.contract, shard, () => run(program, shard)) : undefined;
    });
    return { hash: hexHash(encodeValue(program.contract, value)) };
  } catch (error) {
    if (error instanceof Failure || error instanceof WrongSource) return { reason: `shard ${shard} fails: ${error.message}` };
    if (error instanceof Overflow) return { reason: error.message };
    throw error;
  }
}

parentPort?.on("message", (subtree) => parentPort?.postMessage(compute(subtree)));
