// spec.md: "Indexes", and the inputs of "The export".
import { readSync } from "node:fs";
import { Reader, checking, demand, hexHash } from "./bytes.js";
import { list } from "./contract.js";

/**
 * @typedef {{start: number, size: number}} Range Some of an input's bytes.
 * @typedef {Range & {path: string}} File
 * @typedef {Range & {hash: string}} Chunk
 * @typedef {{files: File[], chunks: Chunk[]}} Index A lone file's path is empty.
 * @typedef {Index & {places: (number | Uint8Array)[], digests?: Uint8Array}} Stored
 *   For each file, where it is in the archive, or its bytes. A kept input has only its digests.
 * @typedef {{bytes: number, entries: number}} Room What the job's earlier indexes have left.
 */

export const MAX_INDEX_BYTES = 2 ** 26;
export const MAX_ENTRIES = 2 ** 18;
const [MAX_CHUNK_BYTES, MAX_PATH_BYTES] = [2 ** 20, 255];
const MAGIC = Buffer.from("tidepool/2/index/");
/** How many checked chunks a thread keeps. */
const KEPT_CHUNKS = 128;
/** Those chunks, of all jobs together. @type {Map<string, Uint8Array>} */
const kept = new Map();

/** @param {import("./contract.js").Input} input @param {Buffer} bytes @param {Room} room @returns {Index} */
export function decodeIndex({ name, size, kind }, bytes, room) {
  demand((room.bytes -= bytes.length) >= 0, "the job's indexes are too large");
  const r = new Reader(bytes);
  demand(r.take(MAGIC.length).equals(MAGIC), "it is not an index");
  const files = list(r, () => ({ path: r.text(), size: r.u64(), start: 0 }));
  const chunks = list(r, () => ({ hash: r.hash(), size: r.u64(), start: 0 }));
  r.end();
  demand(!chunks.some((chunk) => chunk.size < 1 || chunk.size > MAX_CHUNK_BYTES), "a chunk's size is out of range");
  demand(join(chunks) === size, "its chunks do not add up to the input's size");
  if (kind === "chunked") {
    demand(files.length === 0, "it lists files, but its input is no folder");
    return { files: [{ path: "", start: 0, size }], chunks };
  }
  demand(join(files) === size, "its files do not add up to the input's size");
  checkPaths(name, files, room);
  return { files, chunks };
}

/** Lays ranges end to end, and returns where the last ends. @param {Range[]} ranges */
const join = (ranges) => ranges.reduce((start, range) => (range.start = start) + range.size, 0);

/** @param {string} name @param {File[]} files @param {Room} room */
function checkPaths(name, files, room) {
  /** @type {string[]} */
  let previous = [];
  for (const { path } of files) {
    const names = path.split("/");
    demand(Buffer.byteLength(`${name}/${path}`) <= MAX_PATH_BYTES, "a path is too long");
    demand(!names.some((part) => /^\.{0,2}$|[\\:\p{Cc}]/u.test(part)), "a path has a name that is not allowed");
    const at = names.findIndex((part, i) => part !== previous[i]);
    const rises = at >= 0 && at < previous.length && Buffer.from(previous[at]).compare(Buffer.from(names[at])) < 0;
    demand(previous.length === 0 || rises, "its paths are out of order, or one is also a folder");
    demand((room.entries -= names.length - at) >= 0, "the job has too many files and folders");
    previous = names;
  }
}

/** The name of a file's part in the export. @param {string} input @param {File} file */
export const partName = (input, { path }) => (path ? `inputs/${input}/${path}` : `inputs/${input}`);

/** Returns the number of the last range that starts at or before a byte. @param {Range[]} ranges @param {number} at */
function rangeAt(ranges, at) {
  let [low, high] = [0, ranges.length];
  while (high - low > 1) {
    const middle = (low + high) >>> 1;
    [low, high] = ranges[middle].start <= at ? [middle, high] : [low, middle];
  }
  return low;
}

/** Joins a chunk from its files. @param {number} fd the archive @param {Stored} stored @param {Chunk} chunk */
function readChunk(fd, { files, places }, { start, size }) {
  const bytes = Buffer.alloc(size);
  for (let [i, done] = [rangeAt(files, start), 0]; done < size; i++) {
    const [place, within] = [places[i], start + done - files[i].start];
    const count = Math.min(size - done, files[i].size - within);
    if (typeof place === "number") readSync(fd, bytes, done, count, place + within);
    else bytes.set(place.subarray(within, within + count), done);
    done += count;
  }
  return bytes;
}

/**
 * Refuses the file in which the first wrong chunk ends.
 * @param {number} fd @param {string} folder its job's @param {string} name @param {Stored} stored
 */
export function checkChunks(fd, folder, name, stored) {
  for (const chunk of stored.chunks) {
    const last = stored.files[rangeAt(stored.files, chunk.start + chunk.size - 1)];
    checking(folder + partName(name, last), () => {
      demand(hexHash(readChunk(fd, stored, chunk)) === chunk.hash, `a chunk's hash is not ${chunk.hash}`);
    });
  }
}

/**
 * Returns a function that fills a buffer from an input. It checks each chunk again as it reads it from the archive.
 * @param {number} fd the archive @param {Stored[]} inputs
 * @returns {(input: number, buffer: Buffer, at: number) => void}
 */
export function openInputs(fd, inputs) {
  /** @param {Stored} stored @param {Chunk} chunk */
  const load = (stored, chunk) => {
    const bytes = kept.get(chunk.hash) ?? readChunk(fd, stored, chunk);
    if (!kept.has(chunk.hash) && hexHash(bytes) !== chunk.hash) throw new Error("the export changed after it was opened");
    if (kept.set(chunk.hash, bytes).size > KEPT_CHUNKS) kept.delete([...kept.keys()][0]);
    return bytes;
  };
  return (input, buffer, at) => {
    const stored = inputs[input];
    const [whole] = stored.places;
    if (stored.chunks.length === 0 && typeof whole === "object") return buffer.set(whole.subarray(at, at + buffer.length));
    for (let done = 0; done < buffer.length;) {
      const chunk = stored.chunks[rangeAt(stored.chunks, at + done)];
      const piece = load(stored, chunk).subarray(at + done - chunk.start).subarray(0, buffer.length - done);
      buffer.set(piece, done);
      done += piece.length;
    }
  };
}
