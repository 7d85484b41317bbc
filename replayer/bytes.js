// The notation at the top of spec.md, and the errors of reading.
import { isUtf8 } from "node:buffer";
import { createHash } from "node:crypto";

/** Node reads and hashes less than 2 GiB in one call, and an input may have 4 GiB. */
export const CHUNK_BYTES = 2 ** 24;

/** Bytes that break a rule of the specification. */
export class Invalid extends Error {}

/** An export that must be refused, and the part that is at fault. */
export class Refusal extends Error {
  /** @param {string} part @param {string} reason */
  constructor(part, reason) {
    super(`${JSON.stringify(part)} is refused: ${reason}`);
    this.part = part;
  }
}

/** @param {unknown} holds @param {string} otherwise @returns {asserts holds} */
export function demand(holds, otherwise) {
  if (!holds) throw new Invalid(otherwise);
}

/**
 * Runs a check, and refuses `part` if the check finds something invalid.
 * @template T @param {string} part @param {() => T} check @returns {T}
 */
export function checking(part, check) {
  try {
    return check();
  } catch (error) {
    throw error instanceof Invalid ? new Refusal(part, error.message) : error;
  }
}

/** H of the pieces, joined. @param {...(string | Uint8Array)} pieces @returns {Buffer} */
export function sha256(...pieces) {
  const hash = createHash("sha256");
  for (const piece of pieces) {
    const bytes = typeof piece === "string" ? Buffer.from(piece) : piece;
    for (let at = 0; at < bytes.length; at += CHUNK_BYTES) hash.update(bytes.subarray(at, at + CHUNK_BYTES));
  }
  return hash.digest();
}

/** H of the pieces, as text. @param {...(string | Uint8Array)} pieces */
export const hexHash = (...pieces) => sha256(...pieces).toString("hex");

/** @param {number | bigint} n */
export function u64(n) {
  const bytes = Buffer.alloc(8);
  bytes.writeBigUInt64BE(BigInt(n));
  return bytes;
}

/** @param {Buffer} bytes */
export function utf8(bytes) {
  demand(isUtf8(bytes), "it holds text that is not UTF-8");
  return bytes.toString();
}

/** Takes bytes from the front of a buffer. */
export class Reader {
  /** @param {Buffer} bytes */
  constructor(bytes) {
    this.bytes = bytes;
    this.at = 0;
  }

  /** Moves past `size` bytes, and returns where they start. @param {number} size */
  skip(size) {
    demand(size <= this.bytes.length - this.at, "it is cut short");
    this.at += size;
    return this.at - size;
  }

  /** @param {number} size */
  take(size) {
    return this.bytes.subarray(this.skip(size), this.at);
  }

  /** Past 2⁵³ this rounds, which is harmless: every limit is far lower. */
  u64() {
    return Number(this.take(8).readBigUInt64BE());
  }

  text() {
    return utf8(this.take(this.u64()));
  }

  hash() {
    return this.take(32).toString("hex");
  }

  end() {
    demand(this.at === this.bytes.length, "it has bytes after its end");
  }
}

// Node has its own CRC-32 only from 20.15 on.
const CRC_TABLE = Int32Array.from({ length: 256 }, (_, crc) => {
  for (let bit = 0; bit < 8; bit++) crc = crc & 1 ? 0xedb88320 ^ (crc >>> 1) : crc >>> 1;
  return crc;
});

/** @param {Buffer} bytes @param {number} before that of the bytes before them */
export function crc32(bytes, before = 0) {
  let crc = ~before;
  for (let i = 0; i < bytes.length; i++) crc = CRC_TABLE[(crc ^ bytes[i]) & 255] ^ (crc >>> 8);
  return ~crc >>> 0;
}
