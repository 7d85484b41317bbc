// Corners of the submitted kernel and of the archive, on which the replayer must agree with Tidepool.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import test from "node:test";
import { Refusal } from "../bytes.js";
import { openExport } from "../export.js";
import { compile } from "../shard.js";
import { compileSubmitted } from "../submitted.js";
import { lacking, repository, run, scratch } from "./product.js";

test("an export may be what declares a function for ref.func", { skip: await lacking("wat2wasm") }, async (t) => {
  const text = `(module (memory 1) (func $f (export "start")) (func (export "_start") (drop (ref.func $f))))`;
  const cwd = scratch(t, { "k.wat": text });
  await run("wat2wasm", ["k.wat", "--no-check"], { cwd });
  const names = WebAssembly.Module.exports(compileSubmitted(readFileSync(join(cwd, "k.wasm")), 65536)).map((e) => e.name);
  assert.ok(names.includes("_start") && !names.includes("start"));
});

test("a function that its checks would take past Node's limit compiles", { skip: await lacking("wat2wasm") }, async (t) => {
  const text = `(module (memory 1) (func (export "_start") i32.const 0 v128.const f64x2 -1 4 ${"f64x2.sqrt ".repeat(260_000)} v128.store))`;
  const cwd = scratch(t, { "k.wat": text });
  await run("wat2wasm", ["k.wat"], { cwd });
  const module = compileSubmitted(readFileSync(join(cwd, "k.wasm")), 65536);
  const { _start, memory } = /** @type {import("../shard.js").Exports} */ (new WebAssembly.Instance(module).exports);
  _start();
  assert.deepEqual([...new BigUint64Array(memory.buffer, 0, 2)], [0x7ff8000000000000n, 0x3ff0000000000000n]);
});

test("a kernel past a limit of Node's is not refused", { skip: await lacking("wat2wasm") }, async (t) => {
  const cwd = scratch(t, { "k.wat": `(module (memory 1) (func (export "_start") ${"v128.const i64x2 0 0 drop ".repeat(410_000)}))` });
  await run("wat2wasm", ["k.wat"], { cwd });
  const compileLarge = () => compileSubmitted(readFileSync(join(cwd, "k.wasm")), 65536);
  assert.throws(compileLarge, (error) => !(error instanceof Refusal) && /Node cannot compile.*size/.test(String(error)));
});

test("an admitted kernel that Node cannot compile is not refused", () => {
  assert.throws(() => compile(Buffer.from("\0asm\x02\0\0\0")), (error) => !(error instanceof Refusal) && /Node cannot compile/.test(String(error)));
});

test("an entry with a second name is refused", (t) => {
  const whole = readFileSync(join(repository, "docs/vectors/match/repacked.zip"));
  const [header, end] = [whole.lastIndexOf("PK\x01\x02"), whole.length - 22];
  const nameEnd = header + 46 + whole.readUInt16LE(header + 28);
  const field = Buffer.from("up\x06\0\x01\0\0\0\0x", "latin1");
  whole.writeUInt16LE(whole.readUInt16LE(header + 30) + field.length, header + 30);
  whole.writeUInt32LE(whole.readUInt32LE(end + 12) + field.length, end + 12);
  const path = join(scratch(t), "renamed.zip");
  writeFileSync(path, Buffer.concat([whole.subarray(0, nameEnd), field, whole.subarray(nameEnd)]));
  assert.throws(() => openExport(path), /second name/);
});
