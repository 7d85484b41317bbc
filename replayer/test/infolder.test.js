import assert from "node:assert/strict";
import test from "node:test";
import { layOutInputs } from "../infolder.js";

test("the steps of a chain go through their folder once, and each reads it as its own input", () => {
  const [steps, count] = [24, 50_000];
  const files = Array.from({ length: count }, (_, i) => ({ path: `north/${count + i}`, start: i, size: 1 }));
  let passes = 0;
  const index = { chunks: [], get files() { return passes++, files; } };
  for (let run = 0; run < 3 * steps; run++) {
    const shards = 1 + (run % steps);
    const inputs = /** @type {import("../contract.js").Input[]} */ ([{ name: "state", source: { shards } }, { name: "tiles", kind: "folder", hash: "00" }]);
    /** @type {number[]} */
    const reads = [];
    const { root, nextInode } = layOutInputs(inputs, [{ files: [], chunks: [] }, index], (input, _, at) => reads.push(input, at));
    const tile = root.find("tiles")?.find("north")?.find(`${count + 7}`);
    tile?.read(Buffer.alloc(1), 0);
    assert.deepEqual([tile?.inode, nextInode, reads], [6 + shards + 7, 6 + shards + count, [1, 7]]);
  }
  assert.equal(passes, 1);
});
