// spec-sandbox.md: the calls of "Nodes and descriptors" and "Reading and writing".
import { BADF, INVAL, ISDIR, NAMETOOLONG, need } from "./memory.js";
import { CONSOLE, FOLDER } from "./nodes.js";

/**
 * @typedef {import("./memory.js").Memory} Memory
 * @typedef {import("./nodes.js").Descriptor} Descriptor
 * @typedef {import("./nodes.js").FileSystem} FileSystem
 * @typedef {import("./process.js").Calls} Calls
 */

export const [RIGHT_READ, RIGHT_SEEK, RIGHT_TELL, RIGHT_WRITE] = [2, 4, 32, 64];
const ALL_RIGHTS = 2 ** 30 - 1;
const FILE_ONLY_RIGHTS = RIGHT_SEEK + RIGHT_TELL + RIGHT_WRITE + 2 ** 8 + 2 ** 22;
const MAX_BUFFERS = 1024;

/** @param {Memory} memory @param {FileSystem} fs @returns {Calls} */
export function descriptorCalls(memory, fs) {
  /** @param {number} fd */
  const preopenedName = (fd) => {
    const { preopened } = fs.get(fd);
    need(preopened, BADF);
    return Buffer.from(preopened);
  };
  return {
    fd_advise: (fd) => fs.get(fd),
    fd_datasync: (fd) => fs.get(fd),
    fd_sync: (fd) => fs.get(fd),
    fd_close: (fd) => fs.close(fd),
    fd_fdstat_get(fd, p) {
      const descriptor = fs.get(fd);
      memory.setU64(p, descriptor.node.type + (descriptor.append ? 1 << 16 : 0), rights(descriptor, fs), ALL_RIGHTS);
    },
    fd_fdstat_set_flags(fd, flags) {
      fs.get(fd).append = (flags & 1) !== 0;
    },
    fd_filestat_get: (fd, p) => storeFilestat(memory, p, fs.get(fd).node),
    fd_prestat_get: (fd, p) => memory.setU64(p, preopenedName(fd).length * 2 ** 32),
    fd_prestat_dir_name(fd, buf, size) {
      need(preopenedName(fd).length <= size || !fs.hasWorkdir, NAMETOOLONG);
      preopenedName(fd).copy(memory.range(buf, size));
    },
  };
}

/** @param {Descriptor} descriptor @param {FileSystem} fs */
function rights({ node, read, write }, { hasWorkdir }) {
  if (node.type === FOLDER) return ALL_RIGHTS - (hasWorkdir ? FILE_ONLY_RIGHTS : 0);
  const positioning = node.inode === 0 ? RIGHT_SEEK + RIGHT_TELL : 0;
  return ALL_RIGHTS - (read ? 0 : RIGHT_READ) - (write ? 0 : RIGHT_WRITE) - positioning;
}

/** @param {Memory} memory @param {number} p @param {import("./nodes.js").Node} node */
export function storeFilestat(memory, p, { inode, type, size }) {
  memory.setU64(p, 0, inode, type, 1, size, 0, 0, 0);
}

/** @param {Memory} memory @param {FileSystem} fs @returns {Calls} */
export function transferCalls(memory, fs) {
  /** @param {number} fd */
  const file = (fd) => fs.getFile(fd);
  /** @type {(descriptor: Descriptor, iovs: number, n: number, p: number) => void} */
  const read = (descriptor, iovs, n, p) => {
    need(descriptor.node.type !== FOLDER, ISDIR);
    need(descriptor.read, BADF);
    transfer(memory, iovs, n, p, (buffer) => readInto(descriptor, buffer));
  };
  /** @type {(descriptor: Descriptor, iovs: number, n: number, p: number) => void} */
  const write = (descriptor, iovs, n, p) => {
    need(descriptor.write, BADF);
    transfer(memory, iovs, n, p, (buffer) => writeFrom(fs, descriptor, buffer));
  };
  return {
    fd_read: (fd, iovs, n, p) => read(fs.get(fd), iovs, n, p),
    fd_write: (fd, iovs, n, p) => write(fs.get(fd), iovs, n, p),
    fd_pread: (fd, iovs, n, position, p) => read({ ...file(fd), position }, iovs, n, p),
    fd_pwrite: (fd, iovs, n, position, p) => write({ ...file(fd), position, append: false }, iovs, n, p),
    fd_seek(fd, offset, whence, p) {
      const descriptor = file(fd);
      need(whence <= 2, INVAL);
      const position = BigInt.asUintN(64, [0n, descriptor.position, BigInt(descriptor.node.size)][whence] + offset);
      need(position < 2n ** 63n, INVAL);
      descriptor.position = position;
      memory.setU64(p, position);
    },
    fd_tell: (fd, p) => memory.setU64(p, file(fd).position),
    fd_filestat_set_size(fd, size) {
      const descriptor = file(fd);
      need(descriptor.write, BADF);
      fs.resize(descriptor.node, Number(size));
    },
  };
}

/**
 * @param {Memory} memory @param {number} iovs @param {number} n @param {number} p
 * @param {(buffer: Buffer) => number} move returns the bytes that it moved
 */
function transfer(memory, iovs, n, p, move) {
  need(n <= MAX_BUFFERS, INVAL);
  const list = memory.range(iovs, 8 * n);
  const buffers = Array.from({ length: n }, (_, i) =>
    memory.range(list.readUInt32LE(8 * i), list.readUInt32LE(8 * i + 4)),
  );
  need(buffers.reduce((sum, buffer) => sum + buffer.length, 0) < 2 ** 32, INVAL);
  let moved = 0;
  for (const buffer of buffers) if (buffer.length > 0) moved += move(buffer);
  memory.setU32(p, moved);
}

/** @param {Descriptor} descriptor @param {Buffer} buffer */
function readInto(descriptor, buffer) {
  const [{ node }, at] = [descriptor, Number(descriptor.position)];
  const moved = Math.max(0, Math.min(buffer.length, node.size - at));
  if (moved > 0) node.read(buffer.subarray(0, moved), at);
  descriptor.position += BigInt(moved);
  return moved;
}

/**
 * The log is no part of any result, so it is dropped.
 * @param {FileSystem} fs @param {Descriptor} descriptor @param {Buffer} buffer @returns {number}
 */
function writeFrom(fs, descriptor, buffer) {
  const { node } = descriptor;
  if (node.type === CONSOLE) return descriptor.copy ? writeFrom(fs, descriptor.copy, buffer) : buffer.length;
  const start = descriptor.append ? node.size : Number(descriptor.position);
  const end = start + buffer.length;
  if (end > node.size) fs.resize(node, end);
  descriptor.position = BigInt(end);
  return buffer.copy(node.storage, start);
}
