// A chain of stand-in shards, each of which reads every file of the step before.
import assert from "node:assert/strict";
import test from "node:test";
import { hexHash } from "../bytes.js";
import { Workshop } from "../remake.js";
import { FileStore } from "../store.js";
import { scratch } from "./product.js";

/** @param {string | undefined} folder @param {number} steps @param {number} fileBytes */
function replayChain(folder, steps, fileBytes) {
  const bytes = Buffer.alloc(fileBytes);
  const file = { output: "state", hash: hexHash(bytes), size: fileBytes };
  let [ended, running, mostRunning] = [0, 0, 0];
  const read = (/** @type {number} */ step) => [0, 1, 2].forEach((shard) => workshop.open({ ...file, source: String(step), shard }));
  const workshop = new Workshop(new FileStore(folder, 1), (source) => {
    mostRunning = Math.max(mostRunning, ++running);
    try {
      if (source !== "1") read(Number(source) - 1);
    } finally {
      running--;
    }
    ended++;
    return new Map([["state", bytes]]);
  });
  read(steps);
  return { ended, mostRunning };
}

test("the longest chain holds two steps, and ends each shard once", (t) => {
  assert.deepEqual(replayChain(scratch(t), 1024, 4), { ended: 3 * 1024, mostRunning: 2 });
  assert.deepEqual(replayChain(undefined, 1024, 4), { ended: 3 * 1024, mostRunning: 2 });
});

test("files that do not fit memory are made once, or the lack of a disk is named", (t) => {
  assert.equal(replayChain(scratch(t), 2, 43 * 2 ** 20).ended, 6);
  assert.throws(() => replayChain(undefined, 9, 43 * 2 ** 20), /temporary folder/);
});
