// The frozen test vectors of spec.md.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { readFileSync } from "node:fs";
import test from "node:test";
import { fileURLToPath } from "node:url";
import { Invalid, hexHash } from "../bytes.js";
import { decodeContract, jobSeed, keptSubtrees, shardSeed } from "../contract.js";
import { decodeValue, encodeValue, outputsJSON, resultHash } from "../encoding.js";
import { openExport } from "../export.js";
import { MAX_ENTRIES, MAX_INDEX_BYTES, decodeIndex } from "../inputs.js";
import { findMismatch } from "../recompute.js";
import { Failure, Overflow, fold, valueOfShard } from "../tree.js";

/** @param {string} name */
const vectorPath = (name) => fileURLToPath(new URL(`../../docs/vectors/${name}`, import.meta.url));
/** @param {string} text */
const unhex = (text) => Buffer.from(text, "hex");

const vectors = JSON.parse(readFileSync(vectorPath("index.json"), "utf8"));

/** @type {Record<string, (vector: any) => void | Promise<void>>} */
const checks = {
  seeds(v) {
    assert.equal(jobSeed(v.seed).toString("hex"), v.job_seed);
    assert.equal(shardSeed(v.seed, v.shard).toString("hex"), v.shard_seed);
  },
  contracts(v) {
    if (v.refuse) return assert.throws(() => decodeContract(unhex(v.contract)), Invalid);
    const { memory_bytes: memoryBytes, scratch_bytes: scratchBytes, ...others } = v.fields;
    const { revised_sandbox: revisedSandbox, shard_clocks: shardClocks, may_fail: mayFail, only_shards: onlyShards, outputs, ...fields } = others;
    const withKeep = outputs.map((/** @type {any} */ { max_bytes: maxBytes, ...output }) =>
      maxBytes ? { type: "", length: 0, keep: 0, maxBytes, ...output } : { keep: 0, ...output },
    );
    assert.deepEqual(decodeContract(unhex(v.contract)), {
      args: [],
      inputs: [],
      ...fields,
      ...(scratchBytes && { scratchBytes }),
      ...(revisedSandbox && { revisedSandbox }),
      ...(shardClocks && { shardClocks }),
      ...(mayFail && { mayFail }),
      ...(onlyShards && { onlyShards }),
      memoryBytes,
      outputs: withKeep,
    });
    assert.equal(hexHash(unhex(v.contract)), v.hash);
  },
  indexes(v) {
    const decode = () => decodeIndex(v.input, unhex(v.index), { bytes: MAX_INDEX_BYTES, entries: MAX_ENTRIES });
    (v.refuse ? assert.throws : assert.doesNotThrow)(decode, Invalid);
  },
  kept(v) {
    const levels = keptSubtrees(v.shards, v.width, v.least_level ?? 0).map(({ size }) => Math.log2(size));
    assert.deepEqual([levels.length, levels[0], levels.at(-1)], [v.count, v.level, v.last_level]);
  },
  trees(v) {
    const contract = decodeContract(unhex(v.contract));
    const { outputs, shards } = contract;
    let shard = -1;
    const reduce = () =>
      fold(outputs, { start: 0, size: shards }, ({ size }) =>
        size === 1 ? valueOfShard(contract, ++shard, () => v.files[shard].map(unhex)) : undefined,
      );
    if (v.overflow) return assert.throws(reduce, Overflow);
    if ("failed_shard" in v && contract.mayFail) return assert.equal(reduce().failed[contract.mayFail], v.failed_shard);
    if ("failed_shard" in v)
      return assert.throws(reduce, (error) => error instanceof Failure && shard === v.failed_shard);
    const root = reduce();
    assert.equal(encodeValue(contract, root).toString("hex"), v.root);
    assert.equal(outputsJSON(outputs, root), v.outputs_json);
    assert.equal(resultHash(hexHash(unhex(v.contract)), contract, root), v.result_hash);
  },
  values(v) {
    const contract = decodeContract(unhex(v.contract));
    const decode = () => decodeValue(contract, { start: 0, size: contract.shards }, unhex(v.root));
    if (v.refuse) return assert.throws(decode, Invalid);
    assert.equal(encodeValue(contract, decode()).toString("hex"), v.root);
  },
  async exports(v) {
    const replay = async () => findMismatch(openExport(vectorPath(v.file)), 1);
    if (v.expect === "refuse") return assert.rejects(replay, { part: v.part });
    const claimed = openExport(vectorPath(v.file));
    const mismatch = await findMismatch(claimed, 3);
    if (v.expect === "mismatch") return assert.equal(mismatch?.start, v.first_shard);
    assert.deepEqual([mismatch, claimed.seal.result, claimed.seal.poolKey], [undefined, v.result_hash, v.pool_key]);
  },
};

for (const [list, entries] of Object.entries(vectors).filter(([list]) => list !== "version")) {
  for (const [i, vector] of entries.entries()) {
    test(`${list}: ${vector.why ?? vector.file ?? i}`, () => checks[list](vector));
  }
}

test("the command prints a hash only for a match", () => {
  const command = fileURLToPath(new URL("../replay.js", import.meta.url));
  const { file, pool_key: key, result_hash: hash } = vectors.exports[0];
  /** @type {[string[], number, string, RegExp][]} */
  const cases = [
    [[file, "--pool-key", key], 0, `${hash}\n`, /Match/],
    [[file, "--pool-key", "0".repeat(64)], 1, "", /not the one given/],
    [["match/unsigned.zip", "--pool-key", key], 1, "", /pool key is none/],
    [["match/unsigned.zip"], 0, `${hash}\n`, /^(?![^]*Sealed).*unsigned/],
    [["mismatch/hidden-failure.zip"], 1, "", /shard 3 fails/],
    [["refuse/altered-inputs-salt.zip"], 1, "", /"inputs\/salt" is refused/],
    [["absent.zip"], 2, "", /No verdict/],
    [[file, "--threads", "0"], 2, "", /Usage/],
  ];
  for (const [[name, ...flags], status, stdout, stderr] of cases) {
    const ran = spawnSync(process.execPath, [command, vectorPath(name), ...flags], { encoding: "utf8" });
    assert.deepEqual([ran.status, ran.stdout], [status, stdout], ran.stderr);
    assert.match(ran.stderr, stderr);
  }
});
