// Where the sources' files stay once they are made again. Nothing here decides a verdict.
import { mkdtempSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { hexHash } from "./bytes.js";

/** @typedef {import("./remake.js").Wanted} Wanted */

const [MEMORY_BYTES, FIRST_DISK_BYTES] = [2 ** 27, 2 ** 33];
/** A file counts as so much more in memory and on disk, which bounds the number of small ones. */
const [EXTRA_IN_MEMORY, EXTRA_ON_DISK] = [512, 2 ** 15];
/** How often the average file may be made again for want of a disk. In a chain, each step multiplies that. */
const MOST_REPEATS = 3;
const POLL_MILLISECONDS = 2;

/**
 * Gives `use` a temporary folder until it ends, or none if the system has none.
 * @template T @param {(folder: string | undefined) => Promise<T>} use
 */
export async function withTemporaryFolder(use) {
  /** @type {string} */
  let folder;
  try {
    folder = mkdtempSync(join(tmpdir(), "tidepool-replay-"));
  } catch {
    return use(undefined);
  }
  const remove = (/** @type {string | undefined} */ signal) => {
    process.off("SIGINT", remove).off("SIGTERM", remove);
    try {
      renameSync(folder, `${folder}-spent`); // so that threads which still run can add no file
      rmSync(`${folder}-spent`, { recursive: true, force: true, maxRetries: 5 });
    } catch {
      // A folder that stays changes no verdict.
    }
    if (signal) process.kill(process.pid, signal);
  };
  process.on("SIGINT", remove).on("SIGTERM", remove);
  return use(folder).finally(() => remove(undefined));
}

/**
 * One thread's latest files, in its memory and in a folder that all threads share. Nobody can tell which file a shard will
 * open next. So each that had to be made again raises the bound on that folder by its size, until what is in use fits.
 */
export class FileStore {
  /** @type {Recent<Buffer>} */
  #memory = new Recent(MEMORY_BYTES, () => {});
  /** The files that this thread has written. @type {Recent<true>} */
  #disk;
  /** @type {Error | undefined} */
  #diskFault;
  /** A bit for each file that this thread has made. @type {Map<string, number>} */
  #made = new Map();
  #firsts = 0;
  #again = 0;

  /** @param {string | undefined} folder @param {number} threads */
  constructor(folder, threads) {
    this.folder = folder;
    this.#disk = new Recent(FIRST_DISK_BYTES / threads, (name) => this.#remove(name));
  }

  /** Returns a file only if its source has made it with that digest. @param {Wanted} file */
  get(file) {
    this.#disk.get(nameOf(file));
    return this.#memory.get(nameOf(file)) ?? this.#read(file);
  }

  /** @param {Wanted} file @param {Buffer} bytes */
  put(file, bytes) {
    this.#count(file);
    this.#memory.add(nameOf(file), bytes, file.size + EXTRA_IN_MEMORY);
    while (!this.#write(nameOf(file), bytes) && this.#disk.bytes > 0) this.#disk.shrinkTo(this.#disk.bytes - file.size - 1);
  }

  /** Calls `make` while no other thread makes that shard. @template T @param {Wanted} file @param {() => T} make */
  alone({ source, shard }, make) {
    const lock = `${source}-${shard}.lock`;
    while (this.#isTaken(lock)) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, POLL_MILLISECONDS);
    try {
      return make();
    } finally {
      this.#remove(lock);
    }
  }

  /** Takes the lock if it can. Without a disk, each thread works for itself. @param {string} lock */
  #isTaken(lock) {
    try {
      writeFileSync(this.#path(lock), "", { flag: "wx" });
      return false;
    } catch (error) {
      return /** @type {NodeJS.ErrnoException} */ (error).code === "EEXIST";
    }
  }

  /** @param {Wanted} file */
  #count({ source, output, shard, size }) {
    const [word, bit] = [`${source}-${Math.floor(shard / 32)}-${output}`, 1 << shard % 32];
    const bits = this.#made.get(word) ?? 0;
    this.#made.set(word, bits | bit);
    if (!(bits & bit)) return void this.#firsts++;
    this.#disk.limit += size + EXTRA_ON_DISK;
    if (++this.#again > MOST_REPEATS * this.#firsts && this.#diskFault) {
      throw new Error(`the earlier jobs' files need more room in the temporary folder ${tmpdir()}: ${this.#diskFault.message}`);
    }
  }

  /** @param {Wanted} file */
  #read(file) {
    let bytes;
    try {
      bytes = readFileSync(this.#path(nameOf(file)));
    } catch {
      return undefined;
    }
    if (hexHash(bytes) !== file.hash) return undefined; // it is damaged, or still being written
    this.#memory.add(nameOf(file), bytes, file.size + EXTRA_IN_MEMORY);
    return bytes;
  }

  /** @param {string} name @param {Buffer} bytes */
  #write(name, bytes) {
    try {
      writeFileSync(this.#path(name), bytes);
    } catch (error) {
      this.#diskFault = /** @type {Error} */ (error);
      this.#remove(name);
      return false;
    }
    this.#disk.add(name, true, bytes.length + EXTRA_ON_DISK);
    return true;
  }

  /** @param {string} name */
  #remove(name) {
    if (this.folder) rmSync(this.#path(name), { force: true });
  }

  /** Names are hashed, since an output's may be too long for a file's. @param {string} name */
  #path(name) {
    if (!this.folder) throw new Error("nothing can be written there");
    return join(this.folder, hexHash(name));
  }
}

/** @param {Wanted} file */
const nameOf = ({ source, shard, output, hash, size }) => `${source}-${shard}-${hash}-${size}-${output}`;

/** Values in the order of their use. The oldest make room for a new one. @template T */
export class Recent {
  /** @type {Map<string, {value: T, bytes: number}>} */
  #entries = new Map();
  bytes = 0;

  /** @param {number} limit @param {(name: string) => void} onDrop */
  constructor(limit, onDrop) {
    this.limit = limit;
    this.onDrop = onDrop;
  }

  /** @param {string} name */
  get(name) {
    const entry = this.#entries.get(name);
    if (entry && this.#entries.delete(name)) this.#entries.set(name, entry);
    return entry?.value;
  }

  /** @param {string} name @param {T} value @param {number} bytes */
  add(name, value, bytes) {
    if (this.get(name)) return;
    // A map is slow to find its first entry after many deletions, so several go at once.
    if (this.bytes + bytes > this.limit) this.shrinkTo(0.99 * this.limit - bytes);
    this.#entries.set(name, { value, bytes });
    this.bytes += bytes;
  }

  /** @param {number} most */
  shrinkTo(most) {
    for (const [name, { bytes }] of this.#entries) {
      if (this.bytes <= most) return;
      this.#entries.delete(name);
      this.bytes -= bytes;
      this.onDrop(name);
    }
  }
}
