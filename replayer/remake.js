// spec.md: in "Replaying", the making of a source's file when a shard resolves its name.
import { hexHash } from "./bytes.js";
import { Failure, WrongSource } from "./tree.js";

/**
 * @typedef {{source: string, shard: number, output: string, hash: string, size: number}} Wanted
 * @typedef {(source: string, shard: number) => Map<string, Buffer>} Run Returns the shard's kept files, by their outputs.
 */

/** Ends a shard that must not wait for a file. It is no Error, whose stack would keep that shard's memory alive. */
class Missing {
  /** @param {Wanted} file */
  constructor(file) {
    this.file = file;
  }
}

/**
 * A shard that waits for a file holds its memory, so the steps of a chain must not all wait for each other. Instead a
 * source's shard that opens a missing file is ended, and starts again once that file is made. One that opens thousands
 * cannot start again for each. So it waits after all, once it has started again 2^n times, where n shards wait for it.
 */
export class Workshop {
  #waiters = 0;
  #mustQuit = false;

  /** @param {import("./store.js").FileStore} store @param {Run} run */
  constructor(store, run) {
    this.store = store;
    this.run = run;
  }

  /** Returns a file to the running shard. @param {Wanted} file */
  open(file) {
    const bytes = this.store.get(file);
    if (bytes) return bytes;
    if (this.#mustQuit) throw new Missing(file);
    this.#waiters++;
    try {
      return this.#obtain(file);
    } finally {
      this.#waiters--;
      this.#mustQuit = false;
    }
  }

  /** @param {Wanted} file @returns {Buffer} */
  #obtain(file) {
    return this.store.alone(file, () => this.store.get(file) ?? this.#make(file));
  }

  /** @param {Wanted} file */
  #make(file) {
    let wanted;
    for (const [output, bytes] of this.#runToEnd(file)) {
      const made = { ...file, output, hash: hexHash(bytes), size: bytes.length };
      this.store.put(made, bytes);
      if (output === file.output && made.hash === file.hash && made.size === file.size) wanted = bytes;
    }
    if (!wanted) throw new WrongSource(`its source does not make file ${file.shard}`);
    return wanted;
  }

  /** @param {Wanted} file */
  #runToEnd({ source, shard }) {
    for (let restarts = 0; ; restarts++) {
      try {
        this.#mustQuit = restarts < 2 ** this.#waiters;
        return this.run(source, shard);
      } catch (error) {
        if (error instanceof Failure) throw new WrongSource(`shard ${shard} of its source fails: ${error.message}`);
        if (!(error instanceof Missing)) throw error;
        this.#obtain(error.file);
      }
    }
  }
}
