#!/usr/bin/env node
// The command. Start reading here.
import { availableParallelism } from "node:os";
import { parseArgs } from "node:util";
import { Refusal } from "./bytes.js";
import { openExport } from "./export.js";
import { findMismatch } from "./recompute.js";

const USAGE = `Usage: node replay.js EXPORT.zip [--pool-key KEY] [--threads N]

Checks a Tidepool export, runs every shard again, and prints the result hash if it is true.

  --pool-key KEY   refuse the export unless the pool with this public key sealed it
  --threads N      how many shards to run at once (default: one for each core)

Exits with 0 for a match, 1 for a mismatch or a refused export, and 2 if there is no verdict.`;

const [MATCH, UNTRUE, NO_VERDICT] = [0, 1, 2];

/** @param {string} path @param {string | undefined} poolKey @param {number} threads */
async function replay(path, poolKey, threads) {
  const claimed = openExport(path);
  const { seal, contract } = claimed;
  if (poolKey !== undefined && seal.poolKey !== poolKey.toLowerCase()) {
    throw new Refusal("seal.txt", `its pool key is ${seal.poolKey}, not the one given`);
  }
  const signed = `Sealed at ${seal.sealedAt}, with pool key ${seal.poolKey}.`;
  report(`Every part has its hash. ${seal.poolKey === "none" ? "It is unsigned: no pool vouches for it." : signed}`);

  const mismatch = await findMismatch(claimed, threads, (shards) => {
    if (process.stderr.isTTY) process.stderr.write(`${shards} of ${contract.shards} shards\r`);
  });
  if (mismatch) {
    report(`Mismatch in shards ${mismatch.start} to ${mismatch.start + mismatch.size - 1}: ${mismatch.reason}`);
    return UNTRUE;
  }
  report(`Match: all ${contract.shards} shards were run again with both kernels, and give this result hash.`);
  if (claimed.failed.length > 0) report(`MISSING: these shards failed, and added nothing to any output: ${claimed.failed.join(", ")}`);
  console.log(seal.result);
  return MATCH;
}

/** Names in a message come from the export, so they must not steer the terminal. @param {string} message */
function report(message) {
  console.error(message.replace(/[\p{Cc}\p{Cf}]/gu, "\ufffd"));
}

async function main() {
  const { values, positionals } = parseArgs({
    allowPositionals: true,
    options: { "pool-key": { type: "string" }, threads: { type: "string" }, help: { type: "boolean", short: "h" } },
  });
  const threads = Number(values.threads ?? availableParallelism());
  if (values.help || positionals.length !== 1 || !Number.isInteger(threads) || threads < 1) {
    console.error(USAGE);
    return NO_VERDICT;
  }
  return replay(positionals[0], values["pool-key"], threads);
}

process.exitCode = await main().catch((error) => {
  report(error instanceof Refusal ? error.message : `No verdict: ${error.message}`);
  return error instanceof Refusal ? UNTRUE : NO_VERDICT;
});
