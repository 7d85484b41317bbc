import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

const writer = `
  import("node:worker_threads").then(async ({ parentPort, workerData }) => {
    const { writeFileSync } = await import("node:fs");
    for (let n = 0; n < 1e6; n++) {
      try { writeFileSync(workerData + n, "x"); } catch {}
      if (n === 500) parentPort.postMessage("busy");
    }
  });`;
const replay = `
  import { Worker } from "node:worker_threads";
  import { withTemporaryFolder } from ${JSON.stringify(new URL("../store.js", import.meta.url))};
  await withTemporaryFolder((folder) => new Promise(() => {
    const threads = ["a", "b", "c"].map((name) => new Worker(${JSON.stringify(writer)}, { eval: true, workerData: folder + "/" + name }));
    threads[2].on("message", () => process.kill(process.pid, "SIGTERM"));
  }));`;

test("a replay that is stopped while its threads write ends by that signal, and not as a mismatch", () => {
  const folder = mkdtempSync(join(tmpdir(), "store-test-"));
  const ended = spawnSync(process.execPath, ["--input-type=module"], { input: replay, env: { ...process.env, TMPDIR: folder } });
  rmSync(folder, { recursive: true });
  assert.equal(ended.signal, "SIGTERM", String(ended.stderr));
});
