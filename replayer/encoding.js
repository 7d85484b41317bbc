// spec.md: "Encoding a value", "Hashes" and "outputs.json".
import { Reader, demand, hexHash } from "./bytes.js";
import { MAX_VALUES } from "./contract.js";
import { below, digestOf, hasOneRow, hashIn, rows } from "./tree.js";

/**
 * @typedef {import("./contract.js").Contract} Contract
 * @typedef {import("./contract.js").Output} Output
 * @typedef {import("./tree.js").Cell} Cell
 * @typedef {import("./tree.js").Value} Value
 */

const MAX_INTEGER_BYTES = 14;
const FAILED_SHARDS = "failed shards";

/** @param {Contract} contract @param {Value} value */
export function encodeValue({ outputs, mayFail }, { failed, tables: value }) {
  const bytes = Buffer.alloc([failed, ...value].reduce((size, cells) => size + (cells.length + 1) * MAX_INTEGER_BYTES, 0));
  let at = 0;
  if (mayFail) for (const n of [failed.length, ...failed.slice(0, mayFail + 1)]) at = writeInteger(bytes, at, BigInt(n));
  outputs.forEach((output, i) => {
    if (output.reduce === "files") {
      at = writeInteger(bytes, at + bytes.write(hashIn(value[i]), at, "hex"), BigInt(value[i][1]));
      return;
    }
    if (!hasOneRow(output)) at = writeInteger(bytes, at, BigInt(value[i].length / output.length));
    for (const cell of value[i]) {
      at = typeof cell === "bigint" ? writeInteger(bytes, at, cell) : bytes.writeDoubleLE(cell, at);
    }
  });
  return bytes.subarray(0, at);
}

/** Returns where the integer ends. @param {Buffer} bytes @param {number} at @param {bigint} n */
function writeInteger(bytes, at, n) {
  let z = n >= 0n ? 2n * n : -2n * n - 1n;
  for (; z >= 128n; z >>= 7n) bytes[at++] = Number(z & 127n) + 128;
  bytes[at] = Number(z);
  return at + 1;
}

/**
 * Reads a subtree of a job that has a result, so it refuses one with more failed shards than the job allows.
 * @param {Contract} contract @param {import("./contract.js").Span} span @param {Buffer} bytes @returns {Value}
 */
export function decodeValue({ outputs, mayFail }, { start, size }, bytes) {
  const r = new Reader(bytes);
  const count = mayFail ? Number(readInteger(r)) : 0;
  demand(count >= 0 && count <= (mayFail ?? 0), "it has an impossible number of failed shards");
  const failed = Array.from({ length: count }, () => Number(readInteger(r)));
  failed.forEach((shard, i) => {
    demand(shard > (failed[i - 1] ?? start - 1) && shard < start + size, "a failed shard is out of order or range");
  });
  const tables = outputs.map((output) => readOutput(r, output, size - count));
  r.end();
  return { failed, tables };
}

/** @param {Reader} r @param {Output} output @param {number} shards those that did not fail */
function readOutput(r, output, shards) {
  const { name, type, length, reduce, keep, maxBytes } = output;
  if (maxBytes) {
    const [hash, size] = [r.hash(), readInteger(r)];
    demand(size >= 0 && size <= BigInt(shards) * BigInt(maxBytes), `${name} has an impossible size`);
    return digestOf(hash, size);
  }
  const rowCount = hasOneRow(output) ? Math.min(shards, 1) : Number(readInteger(r));
  const mostRows = Math.min(shards, 1) * (reduce === "top" ? keep : MAX_VALUES / length);
  demand(rowCount >= 0 && rowCount <= mostRows, `${name} has an impossible number of rows`);

  const addends = BigInt(reduce === "sum" ? shards : 1);
  const [least, most] = [addends * -(2n ** 63n), addends * (2n ** 63n - 1n)];
  const cells = Array.from({ length: rowCount * length }, () => {
    const cell = type === "i64" ? readInteger(r) : r.bytes.readDoubleLE(r.skip(8));
    const possible = type === "i64" ? cell >= least && cell <= most : Number.isFinite(cell);
    demand(possible, `${name} holds an impossible number`);
    return cell;
  });
  for (let at = length; reduce === "top" && at < cells.length; at += length) {
    demand(!below(cells[at - length], cells[at]), `${name} is not sorted`);
  }
  return cells;
}

/** @param {Reader} r */
function readInteger(r) {
  let z = 0n;
  for (let i = 0; ; i++) {
    demand(i < MAX_INTEGER_BYTES, "an integer is too long");
    const byte = r.bytes[r.skip(1)];
    demand(byte !== 0 || i === 0, "an integer is padded");
    z |= BigInt(byte & 127) << BigInt(7 * i);
    if (byte < 128) return z % 2n === 0n ? z / 2n : -(z + 1n) / 2n;
  }
}

/** @param {string} contractHash @param {Contract} contract @param {Value} root */
export function resultHash(contractHash, contract, root) {
  return hexHash("tidepool/1/result/", Buffer.from(contractHash, "hex"), encodeValue(contract, root));
}

/** @param {Output[]} outputs @param {Value} root */
export function outputsJSON(outputs, { failed, tables: root }) {
  const members = outputs.map((output, i) => {
    if (output.reduce === "files") return `"${output.name}":[["${hashIn(root[i])}","${root[i][1]}"]]`;
    const rowTexts = rows(output, root[i]).map((row) => `[${row.map(cellJSON).join()}]`);
    return `"${output.name}":[${rowTexts.join()}]`;
  });
  if (failed.length > 0) {
    const place = outputs.filter(({ name }) => name < FAILED_SHARDS).length;
    members.splice(place, 0, `"${FAILED_SHARDS}":[${failed.map((shard) => `["${shard}"]`).join()}]`);
  }
  return `{${members.join()}}\n`;
}

/** @param {Cell} cell */
function cellJSON(cell) {
  if (typeof cell === "bigint") return `"${cell}"`;
  if (Object.is(cell, -0)) return "-0.0";
  const size = Math.abs(cell);
  if (size === 0 || (size >= 1e-6 && size < 1e15)) return String(cell);
  return cell.toExponential().replace(/e([+-])(\d)$/, (_, sign, digit) => `e${sign}0${digit}`);
}
