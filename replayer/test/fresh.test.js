// Exports of real kernels, made now by the tidepool program, must match on V8.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import test from "node:test";
import { openExport } from "../export.js";
import { findMismatch } from "../recompute.js";
import { exportJob, lacking, repository, run, scratch, tidepool } from "./product.js";

const [noClang, noGo] = [await lacking("clang-19"), await lacking("go")];
// Given -O2 itself, clang would also run whatever wasm-opt is on the PATH.
const optimise = ["-Xclang", "-O2"];

/** @param {string} cwd @param {string} job */
async function assertMatches(cwd, job) {
  const { path, result } = await exportJob(cwd, job);
  const claimed = openExport(path);
  assert.equal(await findMismatch(claimed, 2), undefined);
  assert.equal(claimed.seal.result, result.result_hash);
  return result;
}

/** An example's job file, with fewer shards. @param {string} name */
function exampleJob(name) {
  return readFileSync(join(repository, "examples", name, "job.toml"), "utf8").replace(/^shards.*/m, "shards = 7");
}

test("a C kernel with SIMD", { skip: noClang }, async (t) => {
  const cwd = scratch(t, { "job.toml": exampleJob("heat") });
  const source = join(repository, "examples/heat/heat.c");
  await run("clang-19", ["--target=wasm32-wasi", ...optimise, "-msimd128", "-o", "heat.wasm", source], { cwd });
  await assertMatches(cwd, "job.toml");
});

test("a Go kernel", { skip: noGo }, async (t) => {
  const cwd = scratch(t, { "job.toml": exampleJob("pi") });
  const env = { ...process.env, GOOS: "wasip1", GOARCH: "wasm" };
  await run("go", ["build", "-o", join(cwd, "pi.wasm"), "./examples/pi"], { cwd: repository, env });
  await assertMatches(cwd, "job.toml");
});

test("a small flood study of Muncie", { skip: noGo }, async (t) => {
  const cwd = scratch(t);
  await tidepool(cwd, "flood", "init", ".");
  const study = readFileSync(join(cwd, "study.toml"), "utf8").replace(/^sizes.*/m, "sizes = 2").replace(/^duration_hours.*/m, "");
  writeFileSync(join(cwd, "study.toml"), study);
  await tidepool(cwd, "flood", "jobs", "study.toml", "--local", "--years", "3000", "-o", "results");
  await assertMatches(cwd, "results/jobs/baseline-flows/job.toml");
  const { outputs } = await assertMatches(cwd, "results/jobs/baseline-years/job.toml");
  assert.ok(outputs.loss_squares[0][0] > 0, "the floods must do some damage");
});

test("random WASI calls", { skip: noClang }, async (t) => {
  const cwd = scratch(t, {
    salt: "Forty thousand machines, and one answer. ".repeat(4),
    empty: "",
    "job.toml": `
      kernel = "probe.wasm"
      args = ["", "é 水", "--last"]
      seed = 1
      shards = ${process.env.PROBE_SHARDS ?? 100}
      inputs = { salt = "salt", empty = "empty" }
      outputs.trace = { type = "i64", length = 3, reduce = "concat" }`,
  });
  const source = join(repository, "replayer/test/testdata/probe.c");
  await run("clang-19", ["--target=wasm32", ...optimise, "-mbulk-memory", "-nostdlib", "-o", "probe.wasm", source], { cwd });
  const { outputs } = await assertMatches(cwd, "job.toml");
  const errnos = new Set(outputs.trace.map((/** @type {string[]} */ row) => Number(row[1]) & 255));
  assert.deepEqual(errnos, new Set([0, 8, 20, 28, 31, 37, 44, 54, 58, 69, 70]), "the probe must meet every errno");
});
