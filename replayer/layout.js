// spec.md: "One reading" of an archive. Field offsets are those of PKWARE's APPNOTE.TXT.
import { CHUNK_BYTES, Reader, checking, crc32, demand } from "./bytes.js";

export const LOCAL_BYTES = 30;
export const [STORED, DEFLATED] = [0, 8];
/** A field with this value has its true value in a ZIP64 record. */
export const SEE_ZIP64 = 0xffffffff;
export const ASTRAY = "it has bytes before its start, between its entries, or after its directory";

const [ZIP64_FIELD, UNICODE_PATH_FIELD] = [1, 0x7075];
const [ENCRYPTED, SIZES_FOLLOW] = [1, 8];
/** It starts an archive that was to be split, even if one part held it all. */
const SPLIT_MARK = "PK\x07\x08";
const SIZES_MARK = "PK\x07\x08";
const OTHER_END = "it would end elsewhere for tools that read the archive as a stream: unpack it with unzip, and pack it again with zip -0";
const OTHER_BODY = "it has headers that disagree, so tools would unpack other bytes";

/**
 * Refuses an archive that tools would unpack differently.
 * @param {import("./zip.js").Entry[]} entries @param {number} directoryAt @param {(at: number, size: number) => Buffer} read
 */
export function checkLayout(entries, directoryAt, read) {
  let [end, slack] = [read(0, SPLIT_MARK.length).toString("latin1") === SPLIT_MARK ? SPLIT_MARK.length : 0, 1];
  /** A gap may hold the sizes that follow an entry, but must be too short for another. @param {number} at */
  const follows = (at) => demand(at >= end && at < end + slack, ASTRAY);
  for (const entry of [...entries].sort((a, b) => a.offset - b.offset)) {
    follows(entry.offset);
    [end, slack] = [checking(entry.name, () => checkLocal(entry, read)) + entry.packedSize, LOCAL_BYTES];
  }
  follows(directoryAt);
}

/** Returns where the entry's bytes start. @param {import("./zip.js").Entry} entry @param {(at: number, size: number) => Buffer} read */
function checkLocal(entry, read) {
  const header = read(entry.offset, LOCAL_BYTES);
  demand(header.toString("latin1", 0, 4) === "PK\x03\x04", OTHER_BODY);
  const nameBytes = header.readUInt16LE(26);
  const rest = read(entry.offset + LOCAL_BYTES, nameBytes + header.readUInt16LE(28));
  const [name, extra] = [rest.subarray(0, nameBytes), rest.subarray(nameBytes)];
  const paths = [extra, entry.extra].flatMap((fields) => fieldsOf(fields, UNICODE_PATH_FIELD));
  const renamed = paths.some((path) => path.length > 5 && !path.subarray(5).equals(name));
  demand(name.equals(entry.rawName) && !name.includes(0) && !renamed, "it has a second name, under which tools would unpack it");

  const flags = header.readUInt16LE(6);
  const [size, packedSize] = widen(header, [22, 18], extra);
  const pairs = [[header.readUInt32LE(14), entry.crc], [size, entry.size], [packedSize, entry.packedSize]];
  demand(!((flags | entry.flags) & ENCRYPTED) && header.readUInt16LE(8) === entry.method, OTHER_BODY);
  demand(pairs.every(([local, central]) => local === central || (local === 0 && flags & SIZES_FOLLOW)), OTHER_BODY);
  const start = entry.offset + LOCAL_BYTES + rest.length;
  if (flags & SIZES_FOLLOW && entry.method === STORED) checkEnd(entry, (at, size) => read(start + at, size));
  return start;
}

/**
 * A tool that reads a stream takes such an entry to end at the first mark that has the CRC-32 of all before it.
 * @param {import("./zip.js").Entry} entry @param {(at: number, size: number) => Buffer} read counts from the entry's first byte
 */
function checkEnd({ packedSize, crc }, read) {
  let [summed, sum] = [0, 0];
  for (let at = 0; at < packedSize; at += CHUNK_BYTES) {
    const size = Math.min(CHUNK_BYTES, packedSize - at);
    const piece = read(at, size + 7);
    for (let i = piece.indexOf(SIZES_MARK); i >= 0 && i < size; i = piece.indexOf(SIZES_MARK, i + 1)) {
      for (; summed < at; summed = Math.min(at, summed + CHUNK_BYTES)) sum = crc32(read(summed, Math.min(CHUNK_BYTES, at - summed)), sum);
      [summed, sum] = [at + i, crc32(piece.subarray(summed - at, i), sum)];
      demand(piece.readUInt32LE(i + 4) !== sum, OTHER_END);
    }
  }
  const end = read(packedSize, 8);
  demand(end.indexOf(SIZES_MARK) === 0 && end.readUInt32LE(4) === crc, OTHER_END);
}

/** Reads numbers of 32 bits, and takes each that is all ones from the ZIP64 field. @param {Buffer} header @param {number[]} places @param {Buffer} extra */
export function widen(header, places, extra) {
  const fields = fieldsOf(extra, ZIP64_FIELD);
  const wide = new Reader(fields.length === 1 ? fields[0] : Buffer.alloc(0));
  return places.map((at) => header.readUInt32LE(at)).map((n) => (n === SEE_ZIP64 ? Number(wide.take(8).readBigUInt64LE()) : n));
}

/** Those of an entry's extra fields that have an id. The last may be cut short. @param {Buffer} extra @param {number} id */
function fieldsOf(extra, id) {
  const fields = [];
  for (let at = 0; at + 4 <= extra.length;) {
    const end = at + 4 + extra.readUInt16LE(at + 2);
    if (extra.readUInt16LE(at) === id) fields.push(extra.subarray(at + 4, end));
    at = end;
  }
  return fields;
}
