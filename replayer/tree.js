// spec.md: "One shard" and "The tree".
import { hexHash, u64 } from "./bytes.js";
import { MAX_VALUES } from "./contract.js";

/**
 * @typedef {import("./contract.js").Output} Output
 * @typedef {import("./contract.js").Span} Span
 * @typedef {bigint | number} Cell An integer or an f64.
 * @typedef {{failed: number[], tables: Cell[][]}} Value The shards that failed; and for each output the cells of
 *   its rows, one row after another, or its digest.
 */

/** A shard's failure, which is the same on every machine. */
export class Failure extends Error {}

/** A source that does not make the file that a shard has opened. No job may go on without that shard. */
export class WrongSource extends Error {}

/** A sum or a concat that passed its limit. */
export class Overflow extends Error {}

/** Whether a is below b, where −0 is below +0. @param {Cell} a @param {Cell} b */
export const below = (a, b) => a < b || (Object.is(a, -0) && Object.is(b, 0));

/** @param {Output} output */
export const hasOneRow = ({ reduce }) => reduce !== "top" && reduce !== "concat";

/** @param {Cell} cell */
export const isFiniteCell = (cell) => typeof cell === "bigint" || Number.isFinite(cell);

/** @param {Output} output @param {Cell[]} cells @returns {Cell[][]} */
export function rows({ length }, cells) {
  return Array.from({ length: cells.length / length }, (_, row) => cells.slice(row * length, (row + 1) * length));
}

/** A digest is two cells: its hash as one integer, and its size. @param {string} hash @param {number | bigint} size */
export const digestOf = (hash, size) => [BigInt(`0x${hash}`), BigInt(size)];

/** @param {Cell[]} digest */
export const hashIn = ([hash]) => hash.toString(16).padStart(64, "0");

/** The value of one shard, from its file for each output. @param {Output[]} outputs @param {Buffer[]} files @returns {Value} */
export function leaf(outputs, files) {
  const tables = outputs.map((output, i) => {
    const file = files[i];
    if (output.maxBytes) {
      if (file.length > output.maxBytes) throw new Failure(`${output.name} is past its bound`);
      return digestOf(hexHash(file), file.length);
    }
    const rowCount = file.length / (8 * output.length);
    if (hasOneRow(output) ? rowCount !== 1 : !Number.isInteger(rowCount)) {
      throw new Failure(`${output.name} has a wrong size, ${file.length} bytes`);
    }
    if (output.reduce === "concat" && file.length > 8 * MAX_VALUES) throw new Failure(`${output.name} is too long`);
    const cells = Array.from({ length: file.length / 8 }, (_, k) =>
      output.type === "i64" ? file.readBigInt64LE(8 * k) : file.readDoubleLE(8 * k),
    );
    if (!cells.every(isFiniteCell)) throw new Failure(`${output.name} holds an f64 that is not finite`);
    return output.reduce === "top" ? top(output, cells) : cells;
  });
  return { failed: [], tables };
}

/**
 * The value of one shard, which has no rows if it fails in a job that allows it.
 * @param {import("./contract.js").Contract} contract @param {number} shard @param {() => Buffer[]} run @returns {Value}
 */
export function valueOfShard({ outputs, mayFail }, shard, run) {
  try {
    return leaf(outputs, run());
  } catch (error) {
    if (!mayFail || !(error instanceof Failure)) throw error;
    return { failed: [shard], tables: outputs.map(({ maxBytes }) => (maxBytes ? digestOf(hexHash(""), 0) : [])) };
  }
}

/** Relies on JavaScript's sort leaving equal rows in their order. @param {Output} output @param {Cell[]} cells */
function top(output, cells) {
  const sorted = rows(output, cells).sort(([a], [b]) => Number(below(a, b)) - Number(below(b, a)));
  return sorted.slice(0, output.keep).flat();
}

/** left ⊕ right, for one output. @param {Output} output @param {Cell[]} left @param {Cell[]} right @returns {Cell[]} */
function join(output, left, right) {
  if (left.length === 0 || right.length === 0) return left.length === 0 ? right : left;
  switch (output.reduce) {
    case "sum": {
      // Both cells are bigints, which add exactly, or both are f64s.
      const sums = left.map((cell, i) => /** @type {any} */ (cell) + right[i]);
      if (!sums.every(isFiniteCell)) throw new Overflow(`the sum ${output.name} overflows`);
      return sums;
    }
    case "min":
      return left.map((cell, i) => (below(right[i], cell) ? right[i] : cell));
    case "max":
      return left.map((cell, i) => (below(cell, right[i]) ? right[i] : cell));
    case "files": {
      const halves = [left, right].flatMap((half) => [Buffer.from(hashIn(half), "hex"), u64(half[1])]);
      return digestOf(hexHash("tidepool/3/files/", ...halves), BigInt(left[1]) + BigInt(right[1]));
    }
    case "top":
      return top(output, left.concat(right));
    default:
      if (left.length + right.length > MAX_VALUES) throw new Overflow(`the concat ${output.name} overflows`);
      return left.concat(right);
  }
}

/**
 * The value of a node of the tree. It goes down, left side first, until `known` gives a value.
 * @param {Output[]} outputs @param {Span} span @param {(span: Span) => Value | undefined} known @returns {Value}
 */
export function fold(outputs, { start, size }, known) {
  const value = known({ start, size });
  if (value) return value;
  let k = 1;
  while (2 * k < size) k *= 2;
  const left = fold(outputs, { start, size: k }, known);
  const right = fold(outputs, { start: start + k, size: size - k }, known);
  const tables = outputs.map((output, i) => join(output, left.tables[i], right.tables[i]));
  return { failed: left.failed.concat(right.failed), tables };
}
