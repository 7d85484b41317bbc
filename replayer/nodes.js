// spec-sandbox.md: the state and the limits of "Nodes and descriptors".
import { BADF, ISDIR, SPIPE, need } from "./memory.js";
import { Failure } from "./tree.js";

/**
 * @typedef {{read?: boolean, write?: boolean, append?: boolean, preopened?: string}} Flags
 * @typedef {Flags & {node: Node, position: bigint, copy?: Descriptor, mark?: {cookie: number, name: string}}} Descriptor
 * @typedef {{root: Node, nextInode: number, read: (input: number, buffer: Buffer, at: number) => void}} Inputs
 *   The folder /in, in which only the templates differ from shard to shard.
 */

export const [CONSOLE, FOLDER, FILE] = [2, 3, 4];

const MAX_DESCRIPTORS = 1024;
const MAX_NAMES = 1024;
export const MAX_OUT_BYTES = 2 ** 28;

export class Node {
  /** A folder's entries. A name has one character for each byte. @type {Map<string, Node>} */
  files = new Map();
  /** A folder's entries in order, kept only if they never change. @type {[string, Node][] | undefined} */
  sorted;
  /** How many names and descriptors a file has. */
  holders = 0;
  /** Whether the shard has written a file, so that its bytes count. */
  written = false;
  /** Whether a folder is a kept input. */
  kept = false;
  /** The input whose bytes a file in a working folder still has. @type {Node | undefined} */
  lender;

  /** @param {number} type @param {number} inode @param {Buffer} storage the bytes, and room for more */
  constructor(type, inode, storage = Buffer.alloc(0)) {
    this.type = type;
    this.inode = inode;
    this.storage = storage;
    this.size = storage.length;
  }

  get bytes() {
    return this.storage.subarray(0, this.size);
  }

  /** A folder's entry. @param {string} name @returns {Node | undefined} */
  find(name) {
    return this.files.get(name);
  }

  /** A folder's entries in order. @param {number} first @returns {Generator<[string, {inode: number, type: number}]>} */
  *entries(first) {
    const sorted = this.sorted ?? [...this.files].sort(([a], [b]) => (a < b ? -1 : 1));
    for (let i = first; i < sorted.length; i++) yield sorted[i];
  }

  /** Fills a buffer from bytes that the file has. @param {Buffer} buffer @param {number} at */
  read(buffer, at) {
    if (this.lender) this.lender.read(buffer, at);
    else this.storage.copy(buffer, 0, at);
  }
}

/** One shard's nodes and descriptors. */
export class FileSystem {
  out = new Node(FOLDER, 2);
  /** @type {(Descriptor | undefined)[]} */
  #descriptors = [];
  #nextInode;
  #room;

  /** @param {Inputs} inputs @param {number} [scratchBytes] */
  constructor({ root, nextInode }, scratchBytes) {
    this.#nextInode = nextInode;
    this.#room = scratchBytes ?? MAX_OUT_BYTES;
    this.hasWorkdir = scratchBytes !== undefined;
    const terminal = new Node(CONSOLE, 0);
    this.open(terminal, { read: true });
    this.open(terminal, { write: true });
    this.open(terminal, { write: true });
    this.open(root, { preopened: "/in" });
    this.open(this.out, { preopened: "/out" });
  }

  /** @param {number} fd */
  find(fd) {
    return this.#descriptors[fd];
  }

  /** @param {number} fd */
  get(fd) {
    const descriptor = this.find(fd);
    need(descriptor, BADF);
    return descriptor;
  }

  /** @param {number} fd */
  getFile(fd) {
    const { type } = this.get(fd).node;
    need(type === FILE, type === FOLDER && this.hasWorkdir ? ISDIR : SPIPE);
    return this.get(fd);
  }

  /** @param {Node} node @param {Flags} flags */
  open(node, flags) {
    let fd = 0;
    while (this.find(fd)) fd++;
    if (fd >= MAX_DESCRIPTORS) throw new Failure("too many descriptors are open");
    this.#descriptors[fd] = { ...flags, node, position: 0n };
    node.holders++;
    return fd;
  }

  /** @param {number} fd */
  close(fd) {
    this.#release(this.get(fd).node);
    this.#descriptors[fd] = undefined;
  }

  /** @param {number} from @param {number} to */
  renumber(from, to) {
    const moved = this.get(from);
    if (this.get(to) === moved) return;
    this.close(to);
    [this.#descriptors[to], this.#descriptors[from]] = [moved, undefined];
  }

  newInode() {
    return this.#nextInode++;
  }

  /** @param {string} name */
  create(name) {
    if (this.out.files.size >= MAX_NAMES) throw new Failure("/out has too many names");
    return this.link(this.out, name, new Node(FILE, this.newInode()));
  }

  /** Has a file get all that is written to standard output, whatever becomes of its name. @param {Node} node */
  copyStdoutTo(node) {
    node.holders++;
    this.get(1).copy = { node, append: true, position: 0n };
  }

  /** Gives a file a name, which any other file loses. @param {Node} folder @param {string} name @param {Node} file */
  link(folder, name, file) {
    file.holders++;
    this.unlink(folder, name);
    folder.files.set(name, file);
    return file;
  }

  /** @param {Node} folder @param {string} name */
  unlink(folder, name) {
    const file = folder.files.get(name);
    folder.files.delete(name);
    if (file) this.#release(file);
  }

  /** Cuts a created file, or extends it with zeros. @param {Node} file @param {number} size */
  resize(file, size) {
    file.written = true;
    if ((this.#room -= size - file.size) < 0) throw new Failure("its files have too many bytes");
    // Doubling keeps many small writes quick. Shrinking keeps the room in step with the bytes that count.
    if (size > file.storage.length || 4 * size < file.storage.length) {
      file.storage = Buffer.concat([file.bytes], 2 * size);
    }
    if (size > file.size) file.storage.fill(0, file.size, size);
    file.size = size;
  }

  /** @param {Node} node */
  #release(node) {
    if (--node.holders === 0 && node.written) this.#room += node.size;
  }
}
