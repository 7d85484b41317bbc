// At each edge, the specification, the tidepool program and V8 must all give one answer.
import assert from "node:assert/strict";
import test from "node:test";
import { openExport } from "../export.js";
import { findMismatch } from "../recompute.js";
import { LIMIT_PAGES, edges, kernelText } from "./edges.js";
import { exportJob, lacking, run, scratch } from "./product.js";

/** @param {number} shards */
const job = (shards) => `
  kernel = "edge.wasm"
  seed = 1
  shards = ${shards}
  limits.memory = "${LIMIT_PAGES * 64}KiB"
  outputs.x = { type = "i64", length = 1, reduce = "sum" }`;

/** @param {import("node:test").TestContext} t @param {import("./edges.js").Edge} edge */
async function check(t, edge) {
  const cwd = scratch(t, { "edge.wat": kernelText(edge), "one.toml": job(1), "two.toml": job(2) });
  await run("wat2wasm", ["edge.wat", "-o", "edge.wasm"], { cwd });
  if (edge.gives !== "fail") {
    const { path, result } = await exportJob(cwd, "two.toml");
    assert.deepEqual(result.outputs.x, [[String(edge.gives)]]);
    assert.equal(await findMismatch(openExport(path), 1), undefined);
    return;
  }
  await assert.rejects(exportJob(cwd, "two.toml"), /failed at shard 1:/);
  // A failed job has no export, so the admitted kernel comes from the job's first shard alone.
  const claimed = openExport((await exportJob(cwd, "one.toml")).path);
  claimed.subtrees.push({ ...claimed.subtrees[0], start: 1 });
  assert.match((await findMismatch(claimed, 1))?.reason ?? "", /^shard 1 fails/);
}

test("edges", { skip: await lacking("wat2wasm"), concurrency: 4 }, async (t) => {
  await Promise.all(edges.map((edge) => t.test(edge.why, (t) => check(t, edge))));
});
