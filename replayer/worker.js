// A thread that is sent kept subtrees, and answers each with the hash of its value, or why it has none.
import { parentPort, workerData } from "node:worker_threads";
import { hexHash } from "./bytes.js";
import { encodeValue } from "./encoding.js";
import { openInputs } from "./inputs.js";
import { layOutInputs } from "./nodes.js";
import { runShard } from "./shard.js";
import { Failure, Overflow, fold, leaf } from "./tree.js";

/** @typedef {{hash?: string, reason?: string}} Answer */

const { contract, module, path, inputs } = workerData;
/** @type {import("./shard.js").Program} */
const program = { contract, module, inputs: layOutInputs(contract.inputs, inputs, openInputs(path, inputs)) };
const { outputs } = program.contract;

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
