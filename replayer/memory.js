// spec-sandbox.md: the rules that all of "WASI" shares.
import { Failure } from "./tree.js";

export const [OK, BADF, EXIST, INVAL, ISDIR, NAMETOOLONG, NOENT, NOTDIR, NOTSUP, ROFS, SPIPE] = [
  0, 8, 20, 28, 31, 37, 44, 54, 58, 69, 70,
];
export const [BUSY, NOTEMPTY] = [10, 55];

/** A call's error. It is no `Error`, since it is an ordinary answer and needs no stack trace. */
export class Errno {
  /** @param {number} code */
  constructor(code) {
    this.code = code;
  }
}

/** Ends the call with `code`, unless the condition holds. @param {unknown} holds @param {number} code @returns {asserts holds} */
export function need(holds, code) {
  if (!holds) throw new Errno(code);
}

/** The kernel's memory. Every access is checked here. */
export class Memory {
  /** @param {() => ArrayBuffer} current the memory's bytes, which move when it grows */
  constructor(current) {
    this.current = current;
  }

  /** @param {number} at @param {number} size */
  range(at, size) {
    const bytes = this.current();
    if (at + size > bytes.byteLength) throw new Failure("a WASI call went outside the memory");
    return Buffer.from(bytes, at, size);
  }

  /** @param {number} at @param {number} value */
  setU32(at, value) {
    this.range(at, 4).writeUInt32LE(value);
  }

  /** @param {number} at @param {...(number | bigint)} values */
  setU64(at, ...values) {
    const bytes = this.range(at, 8 * values.length);
    values.forEach((value, i) => bytes.writeBigUInt64LE(BigInt(value), 8 * i));
  }
}
