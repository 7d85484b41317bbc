// spec-sandbox.md: "A table".
import { Invalid, Reader, demand } from "./bytes.js";
import { MAX_TEMPLATE_BYTES } from "./contract.js";
import { Failure } from "./tree.js";

const [MAX_ROW_BYTES, MAX_ARGUMENT_BYTES] = [2 ** 20, 2 ** 16];

/**
 * Returns a shard's arguments, and gives each template's node that shard's bytes.
 * @param {import("./contract.js").Contract} contract @param {import("./nodes.js").Inputs} inputs @param {number} shard
 */
export function fillIn(contract, { root, read }, shard) {
  const plain = contract.args.map((arg) => Buffer.from(arg));
  if (!contract.table) return plain;
  /** @type {(input: number, start: number, end: number) => Buffer} */
  const bytesOf = (input, start, end) => {
    const bytes = Buffer.alloc(end - start);
    read(input, bytes, start);
    return bytes;
  };
  const cells = readRow(contract.table.columns, shard, (start, end) => {
    demand(start <= end && end <= contract.inputs[0].size && end - start <= MAX_ROW_BYTES, "it is out of range");
    return new Reader(bytesOf(0, start, end));
  });
  const argumentRoom = { bytes: MAX_ARGUMENT_BYTES - plain.length };
  const args = plain.map((arg) => fill(arg, cells, argumentRoom));
  if (args.some((arg) => arg.includes(0))) throw new Failure("its row puts a zero byte in an argument");
  const templateRoom = { bytes: MAX_TEMPLATE_BYTES };
  contract.inputs.forEach(({ name, size, template }, i) => {
    const node = template && root.find(name);
    if (!node) return;
    node.storage = fill(bytesOf(i, 0, size), cells, templateRoom);
    node.size = node.storage.length;
  });
  return args;
}

/**
 * Returns each cell by its placeholder, which has one character for each byte.
 * @param {string[]} columns @param {number} shard @param {(start: number, end: number) => Reader} part
 */
function readRow(columns, shard, part) {
  try {
    const offsets = part(8 * shard, 8 * shard + 16);
    const row = part(offsets.u64(), offsets.u64());
    const cells = new Map(columns.map((name) => [Buffer.from(`{${name}}`).toString("latin1"), row.take(row.u64())]));
    row.end();
    return cells.set("{{}", Buffer.from("{"));
  } catch (error) {
    throw error instanceof Invalid ? new Failure(`its row of the table is not sound: ${error.message}`) : error;
  }
}

/** @param {Buffer} text @param {Map<string, Buffer>} cells @param {{bytes: number}} room */
function fill(text, cells, room) {
  const pieces = text.toString("latin1").split(/(\{\{\}|\{[^{}]*\})/);
  const filled = pieces.map((piece) => cells.get(piece) ?? Buffer.from(piece, "latin1"));
  for (const piece of filled) room.bytes -= piece.length;
  if (room.bytes < 0) throw new Failure("its row makes its arguments or templates too long");
  return Buffer.concat(filled);
}
