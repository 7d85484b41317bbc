// Kernels at the edges of spec-sandbox.md, in WebAssembly's text format.

/** @typedef {{why: string, code: string, gives: number | "fail", fields?: string, pages?: string}} Edge */

/** The end of the memory, which starts with two pages. */
const END = 2 * 65536;
/** The contract's memory limit. */
export const LIMIT_PAGES = 128;
const [READ_WRITE, OUT_BYTES] = [66, 2 ** 28];

/** @param {number | string} n */
const i64 = (n) => `(i64.const ${n})`;
/** @param {...(number | string)} operands numbers are i32s, and texts are code */
const push = (...operands) => operands.map((x) => (typeof x === "number" ? `(i32.const ${x})` : x)).join(" ");
/** @param {string} name @param {...(number | string)} operands */
const call = (name, ...operands) => `(call $${name} ${push(...operands)})`;
/** @param {string} name @param {...(number | string)} operands */
const op = (name, ...operands) => `(${name} ${push(...operands)})`;
/** Runs every step, and gives the last one's number. @param {...string} steps */
const steps = (...steps) => steps.join(" drop ");
/** @param {number} n @param {string} code */
const times = (n, code) => `(local.set $i (i32.const ${n})) (loop ${code} drop
  (br_if 0 (local.tee $i (i32.sub (local.get $i) (i32.const 1))))) (i32.const 0)`;
/** @param {number} at @param {number | string} value */
const store = (at, value) => `${op("i32.store", at, value)} (i32.const 0)`;

// At 0 is the name "x", at 1 the name "y", and at 8 a list of one buffer. Calls put their results at 32.
const createY = call("path_open", 4, 0, 1, 1, 1, i64(READ_WRITE), i64(0), 0, 32);
const openFolder = call("path_open", 4, 0, 0, 0, 0, i64(0), i64(0), 0, 32);
const unlinkY = call("path_unlink_file", 4, 1, 1);
/** @param {number} fd @param {number | string} size */
const setSize = (fd, size) => call("fd_filestat_set_size", fd, i64(size));
/** @param {number} n */
const createNames = (n) =>
  times(
    n,
    steps(
      store(64, "(i32.or (i32.const 0x8080) (i32.add (local.get $i) (i32.and (local.get $i) (i32.const -128))))"),
      call("path_open", 4, 0, 64, 2, 1, i64(0), i64(0), 0, 32),
      call("fd_close", 5),
    ),
  );
/** 1,024 buffers of 4 MiB each, with the last one shorter by `less`. @param {number} less */
const hugeWrite = (less) =>
  steps(
    op("memory.grow", 100),
    times(1024, `(i32.store offset=1020 (i32.mul (local.get $i) (i32.const 8)) (i32.const ${2 ** 22})) (i32.const 0)`),
    store(1020 + 8192, 2 ** 22 - less),
    call("fd_write", 1, 1024, 1024, 32),
  );

/** A function that recurses `n` deep, with vectors that live across each call. @param {number} vectors */
function recursion(vectors) {
  const each = (/** @type {(i: number) => string} */ code) =>
    Array.from({ length: vectors }, (_, i) => code(i + 1)).join(" ");
  return `(func $down (param $n i32) (result i32) (local ${"v128 ".repeat(vectors)})
    (if (i32.eqz (local.get $n)) (then (return (i32.const 0))))
    ${each((i) => `(local.set ${i} (v128.load offset=${i} (i32.const 256)))`)}
    (i32.add (call $down (i32.sub (local.get $n) (i32.const 1))) (i32.const 1))
    ${each((i) => `(v128.store offset=${i} (i32.const 256) (local.get ${i}))`)})`;
}
/** A function that recurses, and passes on 999 vectors in reverse order. */
const manyParameters = `(func $down (param $n i32) (param ${"v128 ".repeat(999)}) (result i32)
  (if (i32.eqz (local.get $n)) (then (v128.store (i32.const 256) (local.get 999)) (return (i32.const 0))))
  (call $down (i32.sub (local.get $n) (i32.const 1))
    ${Array.from({ length: 999 }, (_, i) => `(local.get ${999 - i})`).join(" ")}))`;
const signallingNaN = "(f32.reinterpret_i32 (i32.add (i32.const 0xffa00001) (i32.load (i32.const 128))))";
/** @param {string} f32 */
const bits = (f32) => op("i32.reinterpret_f32", f32);

/** @type {Edge[]} */
export const edges = [
  { why: "growing to the limit", code: steps(op("memory.grow", LIMIT_PAGES - 2), "(memory.size)"), gives: LIMIT_PAGES },
  { why: "growing past the limit", code: op("memory.grow", LIMIT_PAGES - 1), gives: -1 },
  { why: "growing by 2^32 - 1 pages", code: op("memory.grow", -1), gives: -1 },
  { why: "growing after a refusal", code: steps(op("memory.grow", 999), op("memory.grow", 1)), gives: 2 },
  { why: "growing past the module's maximum", pages: "2 3", code: op("memory.grow", 2), gives: -1 },
  { why: "a call on grown memory", code: steps(op("memory.grow", 1), call("random_get", END, 9)), gives: 0 },
  { why: "a full table", fields: "(table 0 funcref)", code: op("table.grow 0", "(ref.null func)", 2 ** 20), gives: 0 },
  {
    why: "too large a table",
    fields: "(table 1 funcref)",
    code: op("table.grow 0", "(ref.null func)", 2 ** 20),
    gives: -1,
  },
  { why: "deep calls", fields: recursion(0), code: call("down", 40000), gives: 40000 },
  { why: "endless calls", fields: recursion(0), code: call("down", -1), gives: "fail" },
  { why: "endless calls of the least frame", fields: "(func $f call $f)", code: "call $f i32.const 0", gives: "fail" },
  { why: "deep calls of large frames", fields: recursion(1000), code: call("down", 390), gives: 390 },
  { why: "endless calls of large frames", fields: recursion(1000), code: call("down", -1), gives: "fail" },
  {
    why: "deep calls with many parameters",
    fields: manyParameters,
    code: call("down", 195, "(v128.const i64x2 1 2)".repeat(999)),
    gives: 0,
  },
  { why: "a sum of a NaN", code: bits(op("f32.add", signallingNaN, "(f32.const -0)")), gives: 0x7fc00000 },
  {
    why: "a NaN there and back",
    code: bits(op("f32.demote_f64", op("f64.promote_f32", signallingNaN))),
    gives: 0x7fc00000,
  },
  { why: "a new NaN", code: bits("(f32.sqrt (f32.const -1))"), gives: 0x7fc00000 },
  { why: "a negated NaN", code: bits(op("f32.neg", signallingNaN)), gives: 0x7fa00001 },
  {
    why: "a NaN in a vector",
    code: op("i32x4.extract_lane 3", op("f32x4.min", op("f32x4.splat", signallingNaN), "(v128.const i64x2 0 0)")),
    gives: 0x7fc00000,
  },
  { why: "a division by zero", code: op("i32.div_u", 1, 0), gives: "fail" },
  { why: "a load past the end", code: op("i32.load", END - 3), gives: "fail" },
  { why: "exit code 256", code: `${call("proc_exit", 256)} (i32.const 0)`, gives: "fail" },
  {
    why: "exit code 0 with a file left open",
    code: `(call $answer (i32.const 7)) ${call("proc_exit", 0)} unreachable`,
    gives: 7,
  },
  { why: "exit code 0 with no output", code: `${call("proc_exit", 0)} unreachable`, gives: "fail" },
  { why: "an empty range at the end", code: call("random_get", END, 0), gives: 0 },
  { why: "an empty range beyond the end", code: call("random_get", END + 1, 0), gives: "fail" },
  { why: "a range that wraps", code: call("random_get", -1, 2), gives: "fail" },
  { why: "an error before a bad range", code: call("fd_write", 0, -1, 1, -1), gives: 8 },
  { why: "an empty list beyond the end", code: call("fd_write", 1, END + 1, 0, 32), gives: "fail" },
  {
    why: "an empty buffer beyond the end",
    code: steps(store(8, END + 1), store(12, 0), call("fd_read", 0, 8, 1, 32)),
    gives: "fail",
  },
  { why: "a long path outside the memory", code: call("path_unlink_file", 4, END, 256), gives: "fail" },
  { why: "a name's unused room", code: call("fd_prestat_dir_name", 3, END - 3, 4), gives: "fail" },
  { why: "a listing's unused room", code: call("fd_readdir", 4, END, 1, i64(0), 32), gives: "fail" },
  {
    why: "room for only the due event",
    code: steps(store(1024 + 24, 5), call("poll_oneoff", 1024, END - 32, 2, 32)),
    gives: 0,
  },
  { why: "a subscription cut short", code: call("poll_oneoff", END - 47, 64, 1, 32), gives: "fail" },
  { why: "buffers of 2^32 - 1 bytes", code: steps(hugeWrite(1), op("i32.load", 32)), gives: -1 },
  { why: "buffers of 2^32 bytes", code: hugeWrite(0), gives: 28 },
  { why: "1,024 descriptors", code: times(1018, openFolder), gives: 0 },
  { why: "1,025 descriptors", code: times(1019, openFolder), gives: "fail" },
  { why: "1,024 names", code: createNames(1023), gives: 0 },
  { why: "1,025 names", code: createNames(1024), gives: "fail" },
  { why: "all the bytes", code: steps(createY, setSize(5, OUT_BYTES - 8)), gives: 0 },
  { why: "a byte too many", code: steps(createY, setSize(5, OUT_BYTES - 7)), gives: "fail" },
  { why: "a size of 2^64 - 1", code: steps(createY, setSize(5, -1)), gives: "fail" },
  { why: "bytes with only a descriptor", code: steps(createY, setSize(5, OUT_BYTES), unlinkY), gives: "fail" },
  { why: "bytes given back", code: steps(createY, setSize(5, OUT_BYTES), unlinkY, call("fd_close", 5)), gives: 0 },
  { why: "a write at 2^64 - 1", code: steps(createY, call("fd_pwrite", 5, 8, 1, i64(-1), 32)), gives: "fail" },
  { why: "an empty write at 2^64 - 1", code: steps(createY, call("fd_pwrite", 5, 8, 0, i64(-1), 32)), gives: 0 },
];

/** Shard 0 writes 0, so that the kernel can be exported. Shard 1 writes what the edge's code gives. @param {Edge} edge */
export function kernelText({ code, fields = "", pages = "2" }) {
  const imports = Object.entries({
    environ_get: "i32 i32",
    fd_close: "i32",
    fd_filestat_set_size: "i32 i64",
    fd_prestat_dir_name: "i32 i32 i32",
    fd_pwrite: "i32 i32 i32 i64 i32",
    fd_read: "i32 i32 i32 i32",
    fd_readdir: "i32 i32 i32 i64 i32",
    fd_write: "i32 i32 i32 i32",
    path_open: "i32 i32 i32 i32 i32 i64 i64 i32 i32",
    path_unlink_file: "i32 i32 i32",
    poll_oneoff: "i32 i32 i32 i32",
    random_get: "i32 i32",
  }).map(
    ([name, types]) => `(import "wasi_snapshot_preview1" "${name}" (func $${name} (param ${types}) (result i32)))`,
  );
  const isShard1 = op("i32.and", op("i32.load8_u", 512 + "TIDEPOOL_SHARD=".length), 1);
  return `(module ${imports.join("\n")}
    (import "wasi_snapshot_preview1" "proc_exit" (func $proc_exit (param i32)))
    (memory (export "memory") ${pages})
    (data (i32.const 0) "xy")
    (data (i32.const 8) "\\10\\00\\00\\00\\08")
    ${fields}
    (func $edge (result i32) (local $i i32) ${code})
    (func $answer (param $n i32)
      (i64.store (i32.const 16) (i64.extend_i32_s (local.get $n)))
      (drop ${call("path_open", 4, 0, 0, 1, 1, i64(READ_WRITE), i64(0), 0, 32)})
      (drop ${call("fd_write", op("i32.load", 32), 8, 1, 32)}))
    (func (export "_start")
      (drop ${call("environ_get", 480, 512)})
      (call $answer (if (result i32) ${isShard1} (then (call $edge)) (else (i32.const 0))))))`;
}
