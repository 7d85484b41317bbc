// spec.md: the archive of "The export". Field offsets are those of PKWARE's APPNOTE.TXT.
import { createHash } from "node:crypto";
import { fstatSync, readSync } from "node:fs";
import { inflateRawSync } from "node:zlib";
import { CHUNK_BYTES, Invalid, Reader, checking, crc32, demand } from "./bytes.js";
import { ASTRAY, DEFLATED, LOCAL_BYTES, SEE_ZIP64, STORED, checkLayout, widen } from "./layout.js";

/**
 * @typedef {{name: string, mode: number, method: number, crc: number, size: number, packedSize: number,
 *   offset: number, flags: number, rawName: Buffer, extra: Buffer}} Entry
 */

export const ARCHIVE = "the archive";

const [MODE_FILE, MODE_FOLDER, MODE_MASK] = [0o100000, 0o040000, 0o170000];
const [UNIX_SYSTEMS, DOS_FOLDER] = [[3, 19], 0x10];
const [END_BYTES, END64_BYTES, LOCATOR_BYTES, COMMENT_BYTES] = [22, 56, 20, 64];
/** Ample for the most entries that an export can have, with the longest paths. */
const MAX_DIRECTORY_BYTES = 2 ** 27;

/** An open archive, whose entries are safe to unpack. */
export class Archive {
  /** @param {number} fd */
  constructor(fd) {
    this.fd = fd;
    this.size = fstatSync(fd).size;
    const end = checking(ARCHIVE, () => this.#readEnd());
    this.comment = end.comment;
    this.directory = checking(ARCHIVE, () => this.#readDirectory(end.at));
    this.entries = this.#admit(this.directory.entries);
  }

  /** Unpacks an entry into memory that threads can share. @param {string} name @param {number} maxBytes */
  unpack(name, maxBytes) {
    const { entry, start } = this.#find(name, maxBytes);
    const packed = this.#read(start, entry.packedSize);
    const bytes = entry.method === STORED ? packed : inflate(packed, entry.size);
    demand(bytes.length === entry.size && crc32(bytes) === entry.crc, "its size or CRC-32 is not as claimed");
    return bytes;
  }

  /**
   * Checks an entry that may not fit in memory. Returns where its bytes start, or if it is compressed, those bytes.
   * @param {string} name @param {number} size
   */
  locate(name, size) {
    const { entry, start } = this.#find(name, size);
    demand(entry.size === size, `it does not have ${size} bytes`);
    if (entry.method !== STORED) return this.unpack(name, size);
    let crc = 0;
    for (const piece of this.#pieces(start, start + size)) crc = crc32(piece, crc);
    demand(entry.packedSize === size && crc === entry.crc, "its size or CRC-32 is not as claimed");
    return start;
  }

  /** @param {string} name @param {number} maxBytes */
  #find(name, maxBytes) {
    const entry = this.entries.get(name);
    demand(entry, "it is missing");
    demand(entry.size <= maxBytes, `it has more than ${maxBytes} bytes`);
    demand(entry.method === STORED || entry.method === DEFLATED, "it is neither stored nor deflated");
    const header = this.#record(entry.offset, LOCAL_BYTES, "PK\x03\x04");
    return { entry, start: entry.offset + header.length + header.readUInt16LE(26) + header.readUInt16LE(28) };
  }

  /** Each piece lasts only until the next. @param {number} start @param {number} end */
  *#pieces(start, end) {
    const buffer = Buffer.allocUnsafe(Math.min(CHUNK_BYTES, end - start));
    for (let at = start; at < end; at += CHUNK_BYTES) yield this.#fill(buffer.subarray(0, end - at), at);
  }

  /** The checks of the ZIP headers, which come last. */
  checkContainer() {
    checkLayout(this.directory.entries, this.directory.at, (at, size) => this.#read(at, size, ArrayBuffer));
    if (this.comment === "") return;
    const hash = createHash("sha256");
    for (const piece of this.#pieces(0, this.size - COMMENT_BYTES)) hash.update(piece);
    demand(hash.digest("hex") === this.comment, "its comment is not the hash of its bytes");
  }

  /**
   * Shared memory is freed late, so it does not suit a pass over the whole archive.
   * @param {number} at @param {number} size @param {new (size: number) => ArrayBufferLike} Memory
   */
  #read(at, size, Memory = SharedArrayBuffer) {
    demand(at >= 0 && at + size <= this.size, "it is cut short");
    return this.#fill(Buffer.from(new Memory(size)), at);
  }

  /** @param {Buffer} bytes @param {number} at */
  #fill(bytes, at) {
    for (let done = 0; done < bytes.length;) {
      const count = readSync(this.fd, bytes.subarray(done, done + CHUNK_BYTES), { position: at + done });
      demand(count > 0, "it is cut short");
      done += count;
    }
    return bytes;
  }

  /** @param {number} at @param {number} size @param {string} signature */
  #record(at, size, signature) {
    const bytes = this.#read(at, size);
    demand(signed(bytes, signature), "a ZIP header is damaged");
    return bytes;
  }

  /** The comment has one of two sizes, so the end record has one of two places. */
  #readEnd() {
    for (const commentBytes of [0, COMMENT_BYTES]) {
      const at = this.size - commentBytes - END_BYTES;
      const end = this.#read(at, END_BYTES + commentBytes);
      if (signed(end, "PK\x05\x06") && end.readUInt16LE(20) === commentBytes) {
        return { at, comment: end.toString("latin1", END_BYTES) };
      }
    }
    throw new Invalid("it does not end as an export does: it is cut short, added to, or no ZIP archive");
  }

  /** @param {number} endAt */
  #readDirectory(endAt) {
    const end = this.#read(endAt, END_BYTES);
    let [count, size, at] = [end.readUInt16LE(10), end.readUInt32LE(12), end.readUInt32LE(16)];
    let stop = endAt;
    const locator = this.#read(endAt - LOCATOR_BYTES, LOCATOR_BYTES);
    if (signed(locator, "PK\x06\x07")) {
      stop -= LOCATOR_BYTES + END64_BYTES;
      demand(locator.readUInt32LE(4) === 0 && u64At(locator, 8) === stop && locator.readUInt32LE(16) === 1, ASTRAY);
      const end64 = this.#record(stop, END64_BYTES, "PK\x06\x06");
      const wide = [32, 40, 48].map((place) => u64At(end64, place));
      const agree = [count, size, at].every((short, i) => short === wide[i] || short === (i ? SEE_ZIP64 : 0xffff));
      demand(agree, "its two end records disagree");
      [count, size, at] = wide;
    }
    demand(at + size === stop, ASTRAY);
    demand(size <= MAX_DIRECTORY_BYTES, "its directory is too large");
    const r = new Reader(this.#read(at, size));
    const entries = [];
    while (entries.length < count) entries.push(readEntry(r));
    r.end();
    return { at, entries };
  }

  /** The checks that come before anything is unpacked. @param {Entry[]} entries */
  #admit(entries) {
    /** @type {Map<string, Entry>} */
    const byName = new Map();
    let allowance = 2 ** 24 + 20 * this.size;
    for (const entry of entries) {
      const { name, mode, size } = entry;
      if (/^(indexes|(inputs|sources)(\/.*)?)\/$/s.test(name) && size === 0 && !strays(name.slice(0, -1))) continue;
      checking(name, () => {
        demand(!strays(name), "its name is not a plain path inside the archive");
        demand([0, MODE_FILE].includes(mode), "it is not a plain file");
        demand(!byName.has(name), "it is there twice");
        allowance -= size;
        demand(allowance >= 0, "it unpacks to far more than the archive's size");
      });
      byName.set(name, entry);
    }
    return byName;
  }
}

/** @param {string} name */
const strays = (name) => /[\\:]/.test(name) || name.split("/").some((part) => ["", ".", ".."].includes(part));

/** @param {Reader} r @returns {Entry} */
function readEntry(r) {
  const header = r.take(46);
  demand(signed(header, "PK\x01\x02"), "its directory is damaged");
  const rawName = r.take(header.readUInt16LE(28));
  const extra = r.take(header.readUInt16LE(30));
  r.skip(header.readUInt16LE(32));
  const [size, packedSize, offset] = widen(header, [24, 20, 42], extra);
  const dosMode = header[38] & DOS_FOLDER ? MODE_FOLDER : MODE_FILE;
  const mode = UNIX_SYSTEMS.includes(header[5]) ? header.readUInt16LE(40) & MODE_MASK : dosMode;
  const [flags, method, crc] = [header.readUInt16LE(8), header.readUInt16LE(10), header.readUInt32LE(16)];
  return { name: rawName.toString(), rawName, extra, mode, flags, method, crc, size, packedSize, offset };
}

/** @param {Buffer} packed @param {number} size */
function inflate(packed, size) {
  let bytes;
  try {
    bytes = inflateRawSync(packed, { maxOutputLength: Math.max(size, 1) });
  } catch {
    throw new Invalid("it does not unpack to the size that it claims");
  }
  const shared = Buffer.from(new SharedArrayBuffer(bytes.length));
  shared.set(bytes);
  return shared;
}

/** @param {Buffer} bytes @param {string} signature */
const signed = (bytes, signature) => bytes.toString("latin1", 0, 4) === signature;

/** @param {Buffer} bytes @param {number} at */
const u64At = (bytes, at) => Number(bytes.readBigUInt64LE(at));
