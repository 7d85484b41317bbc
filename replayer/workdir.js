// spec-sandbox.md: "A working folder".
import { RIGHT_READ, RIGHT_WRITE, storeFilestat } from "./files.js";
import { CREAT, DIRECTORY, EXCL, TRUNC, record } from "./folders.js";
import { BADF, BUSY, EXIST, INVAL, ISDIR, NAMETOOLONG, NOENT, NOTDIR, NOTEMPTY, ROFS, need } from "./memory.js";
import { CONSOLE, FILE, FOLDER, Node } from "./nodes.js";
import { Failure } from "./tree.js";

/** @typedef {{folder: Folder, name: string, node: Node | undefined, slash: boolean}} Walked */

const [MAX_PATH_BYTES, MAX_NAME_BYTES, MAX_NEW_NAMES, COPY] = [4095, 255, 2 ** 14, 2 ** 41];

/** One shard's folder. It starts with the entries of an original in /in, if it has one, each as a node of its own. */
class Folder extends Node {
  parent = /** @type {Folder} */ (this);
  removed = false;
  /** The original's names that have been looked up. @type {Set<string>} */
  #taken = new Set();

  /** @param {number} inode @param {boolean} writable @param {Node} [original] */
  constructor(inode, writable, original) {
    super(FOLDER, inode);
    this.writable = writable && !original?.kept;
    this.original = original;
    this.shift = original ? inode - original.inode : 0;
  }

  /** @param {string} name @returns {Node | undefined} */
  find(name) {
    if (name === "." || name === "..") return name === "." ? this : this.parent;
    const original = this.#taken.has(name) ? undefined : this.original?.find(name);
    if (!original) return this.files.get(name);
    const inode = original.inode + this.shift;
    const node = original.type === FOLDER ? new Folder(inode, this.writable, original) : new Node(FILE, inode);
    if (node instanceof Folder) node.parent = this;
    else Object.assign(node, { lender: original, size: original.size });
    if (this.original?.kept) return node;
    this.#taken.add(name);
    this.files.set(name, node);
    return node;
  }

  /** @param {number} first @returns {Generator<[string, {inode: number, type: number}]>} */
  *entries(first) {
    /** @type {[string, {inode: number, type: number}][]} */
    const all = [...this.files];
    for (const [name, { inode, type }] of this.original?.entries(this.original.kept ? first : 0) ?? []) {
      if (this.original?.kept) yield [name, { inode: inode + this.shift, type }];
      else if (!this.#taken.has(name)) all.push([name, { inode: inode + this.shift, type }]);
    }
    yield* all.sort(([a], [b]) => (a < b ? -1 : 1)).slice(first);
  }

  /** @param {Node} other */
  isWithin(other) {
    let folder = /** @type {Folder} */ (this);
    while (folder !== other && folder.parent !== folder) folder = folder.parent;
    return folder === other;
  }
}

/** @param {Node} folder */
const isEmpty = (folder) => folder.entries(0).next().done;

/** @param {Walked} walked */
const isDots = ({ name }) => name === "." || name === "..";

/** @param {number} flags */
const checkTimes = (flags) => need((flags & 3) !== 3 && (flags & 12) !== 12, INVAL);

/** Hangs a new file system from a root, and returns that and its fixed folders. @param {import("./nodes.js").FileSystem} fs */
function plant(fs) {
  const inputs = fs.get(3).node;
  const root = Object.assign(new Folder(fs.newInode(), true, inputs), { shift: COPY });
  const dev = new Folder(fs.newInode(), false);
  dev.files.set("null", new Node(CONSOLE, fs.newInode()));
  const fixed = { dev, in: new Folder(inputs.inode, false, inputs), out: new Folder(fs.out.inode, true) };
  for (const [name, folder] of Object.entries({ ...fixed, tmp: new Folder(fs.newInode(), true) })) {
    root.files.set(name, Object.assign(folder, { parent: root }));
  }
  [fs.get(3).node, fs.get(4).node, fs.out] = [fixed.in, fixed.out, fixed.out];
  fs.open(root, { preopened: "/" });
  fs.open(root, { preopened: "/.workdir" });
  return { root, fixed: new Set(/** @type {(Node | undefined)[]} */ (Object.values(fixed))) };
}

/**
 * The calls that replace the usual ones.
 * @param {import("./memory.js").Memory} memory @param {import("./nodes.js").FileSystem} fs
 * @param {boolean} [revised] for a contract of version 4
 * @param {string} [stdout] the name of the file that gets it
 * @returns {import("./process.js").Calls}
 */
export function workdirCalls(memory, fs, revised, stdout) {
  const { root, fixed } = plant(fs);
  if (revised) ["in", "out", "/", "."].forEach((name, i) => (fs.get(3 + i).preopened = name));
  /** @type {WeakSet<Node>} */
  const visited = new WeakSet([root]);
  /** @type {(preopened: string | undefined, path: Buffer, at: Walked) => boolean} */
  const mayBeEmptyName = (preopened, path, { node, slash }) =>
    revised
      ? (preopened ?? "/") !== "/" && node?.type === FOLDER && visited.has(node) && !slash
      : preopened === "/" && path.toString("latin1") === ".";
  let newNames = 0;
  /** @param {number} fd */
  const folderAt = (fd) => {
    const { node } = fs.get(fd);
    need(node instanceof Folder, NOTDIR);
    return node;
  };
  /** @type {(fd: number, path: number, size: number) => Walked} */
  const lookUp = (fd, path, size) => walk(root, folderAt(fd), memory.range(path, size));
  /** @type {(fd: number, path: number, size: number) => Walked & {node: Node}} */
  const present = (fd, path, size) => {
    const { node, ...rest } = lookUp(fd, path, size);
    need(node, NOENT);
    return { node, ...rest };
  };
  /** @type {(at: Walked, make: (inode: number) => Node) => Node} */
  const create = ({ folder, name }, make) => {
    need(folder.writable, ROFS);
    need(!folder.removed, NOENT);
    if (++newNames > MAX_NEW_NAMES) throw new Failure("it made too many names");
    return fs.link(folder, name, Object.assign(make(fs.newInode()), { parent: folder }));
  };
  if (stdout) fs.copyStdoutTo(create(walk(root, root, Buffer.from(`out/${stdout}`)), (inode) => new Node(FILE, inode)));
  /** @param {Walked} at */
  const remove = ({ folder, name, node }) => {
    newNames--;
    if (node instanceof Folder) node.removed = true;
    fs.unlink(folder, name);
  };
  /** Gives a copy its own first bytes. @param {Node} file @param {number} size */
  const own = (file, size) => {
    const { lender } = file;
    if (!lender) return;
    Object.assign(file, { lender: undefined, size: 0, holders: file.holders + 1 }); // its name counts from now on
    fs.resize(file, size);
    if (size > 0) lender.read(file.bytes, 0);
  };
  return {
    path_open(fd, _flags, path, size, oflags, rights, _inherited, fdflags, p) {
      const at = lookUp(fd, path, size);
      const [creates, directory, exclusive, truncate] = [CREAT, DIRECTORY, EXCL, TRUNC].map((bit) => (oflags & bit) !== 0);
      const [read, write] = [RIGHT_READ, RIGHT_WRITE].map((right) => (rights & BigInt(right)) !== 0n);
      let { node } = at;
      need(directory || !mayBeEmptyName(fs.get(fd).preopened, memory.range(path, size), at), NOENT);
      if (!node) {
        need(creates && !directory, NOENT);
        need(!at.slash, ISDIR);
        node = create(at, (inode) => new Node(FILE, inode));
      } else {
        need(!(creates && exclusive), EXIST);
        need(node.type !== FOLDER || !(creates || truncate || write), ISDIR);
        if (node.type === FOLDER) return memory.setU32(p, fs.open(node, {}));
        need(!directory, NOTDIR);
      }
      if (node.type === FILE && (truncate || write)) {
        need(at.folder.writable, ROFS);
        own(node, truncate ? 0 : node.size);
        if (truncate) fs.resize(node, 0);
      }
      memory.setU32(p, fs.open(node, { read, write, append: (fdflags & 1) !== 0 }));
    },
    path_filestat_get(fd, _flags, path, size, p) {
      const { node } = present(fd, path, size);
      visited.add(node);
      storeFilestat(memory, p, node);
    },
    path_create_directory(fd, path, size) {
      const at = lookUp(fd, path, size);
      need(!at.node, EXIST);
      create(at, (inode) => new Folder(inode, true));
    },
    path_remove_directory(fd, path, size) {
      const at = present(fd, path, size);
      need(!isDots(at), at.name === "." ? INVAL : NOTEMPTY);
      need(at.node.type === FOLDER, NOTDIR);
      need(at.folder.writable, ROFS);
      need(!fixed.has(at.node), BUSY);
      need(isEmpty(at.node), NOTEMPTY);
      remove(at);
    },
    path_unlink_file(fd, path, size) {
      const at = present(fd, path, size);
      need(at.node.type !== FOLDER, ISDIR);
      need(at.folder.writable, ROFS);
      remove(at);
    },
    path_rename(fd, path, size, fd2, path2, size2) {
      [fd, fd2].forEach(folderAt);
      const [from, to] = [present(fd, path, size), lookUp(fd2, path2, size2)];
      const isFolder = from.node.type === FOLDER;
      need(![from, to].some((at) => isDots(at) || fixed.has(at.node)), BUSY);
      need(from.folder.writable && to.folder.writable, ROFS);
      need(!to.folder.removed, NOENT);
      need(isFolder || !to.slash, NOTDIR);
      need(!to.folder.isWithin(from.node), INVAL);
      if (to.node === from.node) return;
      if (to.node) {
        need(!from.folder.isWithin(to.node), NOTEMPTY);
        need(isFolder === (to.node.type === FOLDER), isFolder ? NOTDIR : ISDIR);
        need(isEmpty(to.node), NOTEMPTY);
        remove(to);
      }
      if (to.folder === fs.out) own(from.node, from.node.size);
      fs.link(to.folder, to.name, Object.assign(from.node, { parent: to.folder }));
      fs.unlink(from.folder, from.name);
    },
    path_readlink: (fd, path, size) => need(!present(fd, path, size), INVAL),
    path_filestat_set_times: (fd, _flags, path, size, _accessed, _modified, flags) => present(fd, path, size) && checkTimes(flags),
    fd_filestat_set_times: (fd, _accessed, _modified, flags) => fs.get(fd) && checkTimes(flags),
    fd_renumber: (from, to) => fs.renumber(from, to),
    fd_allocate(fd, offset, length) {
      const { node, write } = fs.getFile(fd);
      need(write, BADF);
      fs.resize(node, Math.max(node.size, Number(offset + length)));
    },
    fd_readdir(fd, buf, size, cookie, p) {
      const [folder, buffer] = [folderAt(fd), memory.range(buf, size)];
      memory.setU32(p, listing(folder, fs.get(fd), Number(cookie), size).copy(buffer));
    },
  };
}

/** @param {Folder} root @param {Folder} start @param {Buffer} bytes @returns {Walked} */
function walk(root, start, bytes) {
  need(bytes.length <= MAX_PATH_BYTES, NAMETOOLONG);
  const path = bytes.toString("latin1");
  need(path !== "" && !path.includes("\0"), NOENT);
  const folder = path.startsWith("/") ? root : start;
  /** @type {Walked} */
  const at = { folder, name: ".", node: folder, slash: path.endsWith("/") };
  for (const name of path.split("/").filter(Boolean)) {
    need(at.node, NOENT);
    need(at.node instanceof Folder, NOTDIR);
    need(name.length <= MAX_NAME_BYTES, NAMETOOLONG);
    Object.assign(at, { folder: at.node, name, node: at.node.find(name) });
  }
  need(!at.slash || !at.node || at.node.type === FOLDER, NOTDIR);
  return at;
}

/** @param {Folder} folder @param {import("./nodes.js").Descriptor} descriptor @param {number} cookie @param {number} size */
function listing(folder, descriptor, cookie, size) {
  const { mark } = descriptor;
  const after = cookie > 2 && mark?.cookie === cookie && !folder.original?.kept ? mark.name : undefined;
  /** @returns {Generator<[string, {inode: number, type: number}]>} */
  function* entries() {
    if (cookie === 0) yield [".", folder];
    if (cookie <= 1) yield ["..", folder.parent];
    for (const entry of folder.entries(after ? 0 : Math.max(cookie, 2) - 2)) if (!after || entry[0] > after) yield entry;
  }
  const records = [];
  for (const [name, entry] of entries()) {
    if (size <= 0) break;
    records.push(record(cookie + records.length + 1, name, entry));
    size -= records[records.length - 1].length;
    if (size >= 0) descriptor.mark = { cookie: cookie + records.length, name };
  }
  return Buffer.concat(records);
}
