// spec-sandbox.md: the state and the limits of "Nodes and descriptors".
import { BADF, need } from "./memory.js";
import { Failure } from "./tree.js";

/**
 * @typedef {{read?: boolean, write?: boolean, append?: boolean, preopened?: string}} Flags
 * @typedef {Flags & {node: Node, position: bigint}} Descriptor
 */

export const [CONSOLE, FOLDER, FILE] = [2, 3, 4];

const MAX_DESCRIPTORS = 1024;
const MAX_NAMES = 1024;
const MAX_CREATED_BYTES = 2 ** 28;

export class Node {
  /** A folder's files. A name has one character for each byte. @type {Map<string, Node>} */
  files = new Map();
  /** How many names and descriptors a file has. */
  holders = 0;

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
}

/** One shard's nodes and descriptors. */
export class FileSystem {
  in = new Node(FOLDER, 1);
  out = new Node(FOLDER, 2);
  /** @type {(Descriptor | undefined)[]} */
  #descriptors = [];
  #nextInode = 3;
  #createdBytes = 0;

  /** @param {import("./contract.js").Input[]} inputs @param {Uint8Array[]} contents */
  constructor(inputs, contents) {
    contents.forEach(({ buffer, byteOffset, length }, i) => {
      this.link(this.in, inputs[i].name, new Node(FILE, this.#nextInode++, Buffer.from(buffer, byteOffset, length)));
    });
    const terminal = new Node(CONSOLE, 0);
    this.open(terminal, { read: true });
    this.open(terminal, { write: true });
    this.open(terminal, { write: true });
    this.open(this.in, { preopened: "/in" });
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

  /** @param {string} name */
  create(name) {
    if (this.out.files.size >= MAX_NAMES) throw new Failure("/out has too many names");
    return this.link(this.out, name, new Node(FILE, this.#nextInode++));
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
    this.#createdBytes += size - file.size;
    if (this.#createdBytes > MAX_CREATED_BYTES) throw new Failure("/out has too many bytes");
    // Doubling keeps many small writes quick. Shrinking keeps the room in step with the bytes that count.
    if (size > file.storage.length || 4 * size < file.storage.length) {
      file.storage = Buffer.concat([file.bytes], 2 * size);
    }
    if (size > file.size) file.storage.fill(0, file.size, size);
    file.size = size;
  }

  /** @param {Node} node */
  #release(node) {
    if (--node.holders === 0) this.#createdBytes -= node.size;
  }
}
