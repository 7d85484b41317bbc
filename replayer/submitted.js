// spec.md: "The kernel as submitted". Byte values are those of WebAssembly's binary format.
import { Reader, checking, demand } from "./bytes.js";
import { PAGE_BYTES } from "./contract.js";

export const SUBMITTED = "kernel-submitted.wasm";

const [TYPE, IMPORT, FUNCTION, TABLE, MEMORY, GLOBAL, EXPORT, START, CODE] = [1, 2, 3, 4, 5, 6, 7, 8, 10];
/** The sections in the order that a module has them. Custom ones are dropped. */
const SECTION_ORDER = [TYPE, IMPORT, FUNCTION, TABLE, MEMORY, GLOBAL, EXPORT, START, 9, 12, CODE, 11];
const MAX_TABLE_ENTRIES = 2 ** 20;
/** V8 compiles no larger function. */
const MAX_BODY_BYTES = 7_654_321;

const NAN_32 = [0, 0, 0xc0, 0x7f];
const NAN_64 = [0, 0, 0, 0, 0, 0, 0xf8, 0x7f];
/** For each kind of result: its type, the constant NaN, and the instructions for "equals" and "select". */
const F32 = { type: 0x7d, nan: [0x43, ...NAN_32], equals: [0x5b], select: [0x1b] };
const F64 = { type: 0x7c, nan: [0x44, ...NAN_64], equals: [0x61], select: [0x1b] };
const F32X4 = { type: 0x7b, nan: [0xfd, 12, ...Array(4).fill(NAN_32).flat()], equals: [0xfd, 65], select: [0xfd, 82] };
const F64X2 = { type: 0x7b, nan: [0xfd, 12, ...NAN_64, ...NAN_64], equals: [0xfd, 71], select: [0xfd, 82] };
const FLOATS = [F32, F64, F32X4, F64X2];

/**
 * Gives the submitted kernel the meaning that admission promises, in the plainest way: a check for NaN after every
 * arithmetic instruction, and a maximum on the memory and the tables. A start function becomes the export `start`.
 * Admission must have accepted the kernel, so a failure to compile it is a limit of Node's, and no verdict.
 * @param {Buffer} submitted @param {number} memoryBytes @returns {WebAssembly.Module}
 */
export function compileSubmitted(submitted, memoryBytes) {
  return checking(SUBMITTED, () => {
    const sections = readSections(submitted);
    const section = (/** @type {number} */ id) => new Reader(sections.get(id) ?? Buffer.of(0));

    sections.set(MEMORY, rewriteList(section(MEMORY), (r) => capped(r, memoryBytes / PAGE_BYTES)));
    sections.set(TABLE, rewriteList(section(TABLE), (r) => join(r.take(1), capped(r, MAX_TABLE_ENTRIES))));
    addChecks(sections);
    sections.set(EXPORT, exportsOf(section(EXPORT), sections.get(START)));
    sections.delete(START);

    const body = SECTION_ORDER.filter((id) => sections.has(id)).map((id) => join([id], sized(section(id).bytes)));
    const bytes = new Uint8Array(join(submitted.subarray(0, 8), ...body));
    try {
      return new WebAssembly.Module(bytes);
    } catch (error) {
      throw new Error(`Node cannot compile ${SUBMITTED} with its checks for NaN: ${/** @type {Error} */ (error).message}`);
    }
  });
}

/** @param {Buffer} module @returns {Map<number, Buffer>} */
function readSections(module) {
  const [r, sections] = [new Reader(module.subarray(8)), new Map()];
  while (r.at < r.bytes.length) sections.set(r.take(1)[0], r.take(readLEB(r)));
  return sections;
}

/** @param {Reader} r @param {(r: Reader) => Buffer} rewriteItem */
function rewriteList(r, rewriteItem) {
  const items = Array.from({ length: readLEB(r) }, () => rewriteItem(r));
  return join(leb(items.length), Buffer.concat(items));
}

/** Lowers the maximum of a memory's or a table's limits. @param {Reader} r @param {number} most */
function capped(r, most) {
  const [hasMaximum, minimum] = [r.take(1)[0], readLEB(r)];
  return join([1], leb(minimum), leb(Math.min(most, hasMaximum ? readLEB(r) : most)));
}

/**
 * Other functions stay exported, under numbers, since that may be what lets `ref.func` name them.
 * @param {Reader} r @param {Buffer | undefined} start the index of the start function
 */
function exportsOf(r, start) {
  const named = (/** @type {string} */ name) => sized(Buffer.from(name));
  const kept = [join(named("memory"), [2, 0]), ...(start ? [join(named("start"), [0], start)] : [])];
  let hasEntry = false;
  for (let left = readLEB(r); left > 0; left--) {
    const [name, kind, index] = [r.take(readLEB(r)).toString(), r.take(1)[0], readLEB(r)];
    if (kind !== 0) continue;
    hasEntry ||= name === "_start";
    kept.push(join(named(name === "_start" ? name : String(left)), [0], leb(index)));
  }
  demand(hasEntry, "it does not export _start");
  return join(leb(kept.length), Buffer.concat(kept));
}

/** Each check has a global. It is also a function, which is called where writing it out would make a body too large. @param {Map<number, Buffer>} sections */
function addChecks(sections) {
  const section = (/** @type {number} */ id) => new Reader(sections.get(id) ?? Buffer.of(0));
  /** Returns the index of the first item. @param {number} id @param {(Buffer | number[])[]} items */
  const append = (id, items) => {
    const r = section(id);
    const count = readLEB(r);
    sections.set(id, join(leb(count + items.length), r.bytes.subarray(r.at), ...items));
    return count;
  };
  const firstGlobal = append(GLOBAL, FLOATS.map(({ type, nan }) => [type, 1, ...nan, 0x0b]));
  const firstType = append(TYPE, FLOATS.map(({ type }) => [0x60, 1, type, 1, type]));
  const firstFunction = readLEB(section(IMPORT)) + append(FUNCTION, FLOATS.map((_, i) => leb(firstType + i)));
  const calls = FLOATS.map((_, i) => join([0x10], leb(firstFunction + i)));
  const checks = FLOATS.map(({ nan, equals, select }, i) => {
    const [set, get] = [0x24, 0x23].map((opcode) => [opcode, ...leb(firstGlobal + i)]);
    return join(set, get, nan, get, get, equals, select);
  });
  sections.set(CODE, rewriteList(section(CODE), (r) => {
    const body = r.take(readLEB(r));
    const checked = checkNaNs(new Reader(body), checks);
    return sized(checked.length > MAX_BODY_BYTES ? checkNaNs(new Reader(body), calls) : checked);
  }));
  append(CODE, checks.map((check) => sized(join([0, 0x20, 0], check, [0x0b]))));
}

/** @param {Reader} r a function's body @param {Buffer[]} checks the code for each of FLOATS */
function checkNaNs(r, checks) {
  for (let groups = readLEB(r); groups > 0; groups--) skipLEBs(r, 2);
  const pieces = [];
  let copied = 0;
  while (r.at < r.bytes.length) {
    const float = skipInstruction(r);
    if (!float) continue;
    pieces.push(r.bytes.subarray(copied, r.at), checks[FLOATS.indexOf(float)]);
    copied = r.at;
  }
  return Buffer.concat([...pieces, r.bytes.subarray(copied)]);
}

/** Moves past one instruction, and returns the kind of its result if that is arithmetic. @param {Reader} r */
function skipInstruction(r) {
  const op = r.take(1)[0];
  if (op === 0xfd) return skipVectorInstruction(r);
  if (op === 0xfc) skipLEBs(r, [2, 1, 2, 1, 2, 1, 2, 1, 1, 1][readLEB(r) - 8] ?? 0);
  else if (op === 0x0e) skipLEBs(r, readLEB(r) + 1);
  else if (op === 0x1c) skipLEBs(r, readLEB(r));
  else if (op === 0x43 || op === 0x44) r.skip(op === 0x43 ? 4 : 8);
  else if (op === 0x11 || within(op, 0x28, 0x3e)) skipLEBs(r, 2);
  else if (within(op, 2, 4) || within(op, 0x20, 0x26) || within(op, 0x3f, 0x42)) skipLEBs(r, 1);
  else if ([0x0c, 0x0d, 0x10, 0xd0, 0xd2].includes(op)) skipLEBs(r, 1);
  else if (within(op, 0x8d, 0x97) || op === 0xb6) return F32;
  else if (within(op, 0x9b, 0xa5) || op === 0xbb) return F64;
}

/** @param {Reader} r */
function skipVectorInstruction(r) {
  const op = readLEB(r);
  if (op <= 11 || within(op, 84, 93)) skipLEBs(r, 2);
  if (within(op, 21, 34) || within(op, 84, 91)) r.skip(1);
  if (op === 12 || op === 13) r.skip(16);
  if (op === 94 || within(op, 103, 106) || within(op, 227, 233)) return F32X4;
  if ([95, 116, 117, 122, 148].includes(op) || within(op, 239, 245)) return F64X2;
}

/** @param {Reader} r */
function readLEB(r) {
  for (let [n, scale] = [0, 1]; ; scale *= 128) {
    const byte = r.bytes[r.skip(1)];
    n += (byte & 127) * scale;
    if (byte < 128) return n;
  }
}

/** @param {Reader} r @param {number} count */
function skipLEBs(r, count) {
  while (count-- > 0) readLEB(r);
}

/** @type {(n: number) => number[]} */
const leb = (n) => (n < 128 ? [n] : [(n % 128) + 128, ...leb(Math.floor(n / 128))]);
/** @type {(n: number, first: number, last: number) => boolean} */
const within = (n, first, last) => n >= first && n <= last;
/** @type {(...pieces: (Buffer | number[])[]) => Buffer} */
const join = (...pieces) => Buffer.concat(pieces.map((piece) => Buffer.from(piece)));
/** @param {Buffer} bytes */
const sized = (bytes) => join(leb(bytes.length), bytes);
