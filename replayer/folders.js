// spec-sandbox.md: "Folders".
import { RIGHT_READ, RIGHT_WRITE, storeFilestat } from "./files.js";
import { EXIST, ISDIR, NAMETOOLONG, NOENT, NOTDIR, ROFS, need } from "./memory.js";
import { FOLDER } from "./nodes.js";

/**
 * @typedef {import("./nodes.js").FileSystem} FileSystem
 * @typedef {import("./nodes.js").Node} Node
 * @typedef {{folder: Node, name: string, node: Node | undefined}} Resolved `node` is undefined if the name is absent.
 */

export const [CREAT, DIRECTORY, EXCL, TRUNC] = [1, 2, 4, 8];
const MAX_PATH_BYTES = 255;

/** @param {import("./memory.js").Memory} memory @param {FileSystem} fs @returns {import("./process.js").Calls} */
export function folderCalls(memory, fs) {
  /** @param {number} fd */
  const folderAt = (fd) => {
    const { node } = fs.get(fd);
    need(node.type === FOLDER, NOTDIR);
    return node;
  };
  /** @type {(fd: number, path: number, size: number) => Resolved} */
  const lookUp = (fd, path, size) => resolve(folderAt(fd), memory.range(path, size));
  /** @param {Resolved} resolved */
  const removable = ({ folder, name, node }) => {
    need(node, NOENT);
    need(node.type !== FOLDER, ISDIR);
    need(folder === fs.out, ROFS);
    return { name, node };
  };
  return {
    path_filestat_get(fd, _flags, path, size, p) {
      const { node } = lookUp(fd, path, size);
      need(node, NOENT);
      storeFilestat(memory, p, node);
    },
    path_unlink_file: (fd, path, size) => fs.unlink(fs.out, removable(lookUp(fd, path, size)).name),
    path_rename(fd, path, size, fd2, path2, size2) {
      const from = removable(lookUp(fd, path, size));
      need(fs.find(fd2)?.node === fs.out, ROFS);
      const to = lookUp(fd2, path2, size2);
      need(to.node !== fs.out, ISDIR);
      if (to.node === from.node) return;
      fs.link(fs.out, to.name, from.node);
      fs.unlink(fs.out, from.name);
    },
    fd_readdir(fd, buf, size, cookie, p) {
      const records = listing(folderAt(fd), Number(cookie), size);
      memory.setU32(p, records.copy(memory.range(buf, size)));
    },
    path_open(fd, _flags, path, size, oflags, rights, _inherited, fdflags, p) {
      memory.setU32(p, open(fs, lookUp(fd, path, size), oflags, Number(BigInt.asUintN(32, rights)), fdflags));
    },
  };
}

/** @param {Node} folder @param {Buffer} path @returns {Resolved} */
function resolve(folder, path) {
  need(path.length <= MAX_PATH_BYTES, NAMETOOLONG);
  const names = path.toString("latin1").split("/");
  const name = names.pop() ?? "";
  for (const step of names.filter((step) => step !== ".")) {
    const next = folder.kept ? undefined : folder.find(step); // which would make the file
    need(next?.type === FOLDER, NOENT);
    folder = next;
  }
  if (name === "" || name === ".") return { folder, name, node: folder };
  need(name !== ".." && !name.includes("\0"), NOENT);
  return { folder, name, node: folder.find(name) };
}

/** Joins a folder's records from the first on, until they have `size` bytes. @param {Node} folder @param {number} first @param {number} size */
function listing(folder, first, size) {
  const records = [];
  for (const [name, entry] of folder.entries(first)) {
    if (size <= 0) break;
    records.push(record(first + records.length + 1, name, entry));
    size -= records[records.length - 1].length;
  }
  return Buffer.concat(records);
}

/** @param {number} next the cookie after it @param {string} name @param {{inode: number, type: number}} entry */
export function record(next, name, { inode, type }) {
  const bytes = Buffer.alloc(24 + name.length);
  bytes.writeBigUInt64LE(BigInt(next), 0);
  bytes.writeBigUInt64LE(BigInt(inode), 8);
  bytes.writeUInt32LE(name.length, 16);
  bytes.writeUInt32LE(type, 20);
  bytes.write(name, 24, "latin1");
  return bytes;
}

/**
 * The table of path_open, row by row.
 * @param {FileSystem} fs @param {Resolved} resolved @param {number} oflags @param {number} rights @param {number} fdflags
 */
function open(fs, { folder, name, node }, oflags, rights, fdflags) {
  const [create, directory, exclusive, truncate] = [CREAT, DIRECTORY, EXCL, TRUNC].map((bit) => (oflags & bit) !== 0);
  const write = (rights & RIGHT_WRITE) !== 0;
  const changes = truncate || write;
  need(node || (create && !directory), NOENT);
  need(!(node && create && exclusive), EXIST);
  if (node?.type === FOLDER) {
    need(directory || !changes, ISDIR);
    return fs.open(node, {});
  }
  need(!directory, NOTDIR);
  need(folder === fs.out || (node && !changes), ROFS);
  const file = node ?? fs.create(name);
  if (truncate) fs.resize(file, 0);
  return fs.open(file, { read: (rights & RIGHT_READ) !== 0, write, append: (fdflags & 1) !== 0 });
}
