// Damaged exports are refused, and never crash the reader.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import test from "node:test";
import { Refusal } from "../bytes.js";
import { openExport } from "../export.js";
import { repository, scratch } from "./product.js";

// Every byte of the ZIP directory is tried, and a sample of the others.
const [DIRECTORY_BYTES, STRIDE] = [800, 29];

test("a changed bit or a cut is refused", (t) => {
  const whole = readFileSync(join(repository, "docs/vectors/match/one-shard.zip"));
  const path = join(scratch(t), "damaged.zip");
  for (let at = 0; at < whole.length; at += at < whole.length - DIRECTORY_BYTES ? STRIDE : 1) {
    const changed = Buffer.from(whole);
    changed[at] ^= 1 << (at % 8);
    for (const damaged of [changed, whole.subarray(0, at)]) {
      writeFileSync(path, damaged);
      assert.throws(() => openExport(path), Refusal, `at byte ${at}`);
    }
  }
});
