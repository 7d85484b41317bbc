// spec.md: "Kept files", and their folder in spec-sandbox.md.
import { Reader, demand } from "./bytes.js";
import { FILE, Node } from "./nodes.js";
import { digestOf, fold } from "./tree.js";

/** @typedef {import("./contract.js").Output} Output */

export const DIGEST_BYTES = 40;

/** @param {Uint8Array} digests @param {number} file */
function digestAt(digests, file) {
  const r = new Reader(Buffer.from(digests.buffer, digests.byteOffset + file * DIGEST_BYTES, DIGEST_BYTES));
  return { hash: r.hash(), size: r.u64() };
}

/**
 * Returns the digests in memory that threads share.
 * @param {import("./contract.js").Input} input @param {number} count @param {Output} output its source's @param {Buffer} bytes
 */
export function checkDigests(input, count, output, bytes) {
  demand(bytes.length === count * DIGEST_BYTES, "it does not have one digest for each file");
  const { tables: [root] } = fold([output], { start: 0, size: count }, ({ start, size: files }) => {
    if (files > 1) return undefined;
    const { hash, size } = digestAt(bytes, start);
    demand(size <= (output.maxBytes ?? 0), "a file is past its source's bound");
    return { failed: [], tables: [digestOf(hash, size)] };
  });
  const same = root[0] === BigInt(`0x${input.hash}`) && Number(root[1]) === input.size;
  demand(same, "its digests do not make the contract's");
  const shared = new Uint8Array(new SharedArrayBuffer(bytes.length));
  shared.set(bytes);
  return shared;
}

/**
 * Gives a folder a node for each file, which is made only when a shard resolves its name.
 * @param {Node} folder @param {Uint8Array} digests
 * @param {(shard: number, digest: {hash: string, size: number}) => Buffer} make
 */
export function fillKeptFolder(folder, digests, make) {
  const count = digests.length / DIGEST_BYTES;
  folder.kept = true;
  folder.find = (name) => {
    const file = Number(name);
    if (!/^(0|[1-9]\d*)$/.test(name) || file >= count) return undefined;
    return new Node(FILE, folder.inode + 1 + file, make(file, digestAt(digests, file)));
  };
  folder.entries = function* (first) {
    for (let i = first; i < count; i++) {
      const file = inByteOrder(i, count);
      yield [String(file), { type: FILE, inode: folder.inode + 1 + file }];
    }
  };
}

/** The i'th of the numbers below count, when they are sorted as text. @param {number} i @param {number} count */
function inByteOrder(i, count) {
  let prefix = 0;
  for (let left = i; left > 0; ) {
    let withPrefix = prefix === 0 ? 1 : 0;
    for (let scale = 1; prefix > 0 && prefix * scale < count; scale *= 10) withPrefix += Math.min(scale, count - prefix * scale);
    [prefix, left] = withPrefix <= left ? [prefix + 1, left - withPrefix] : [10 * prefix, left - 1];
  }
  return prefix;
}
