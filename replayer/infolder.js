// spec-sandbox.md: the folder /in.
import { TABLE } from "./contract.js";
import { FILE, FOLDER, Node } from "./nodes.js";
import { Recent } from "./store.js";

/**
 * @typedef {{offset: number, file?: import("./inputs.js").Range, byName?: Map<string, Shape>, sorted?: [string, Shape][]}} Shape
 *   A file or folder, apart from any job. Its inode is its input's, plus the offset.
 * @typedef {{inode: number, read: (buffer: Buffer, at: number) => void}} Mount Where a job has that input.
 */

/** Each shard of a chain goes through all its steps, which often have the same folder. This holds more files than an export can. */
const KEPT_SHAPES = 1_500_000;
/** By the hash of each input. @type {Recent<{top: Shape, count: number}>} */
const shapes = new Recent(KEPT_SHAPES, () => {});

/** @param {import("./inputs.js").File[]} files in the order of their names */
function shapeOf(files) {
  /** @type {Shape} */
  const top = { offset: 0 };
  let count = 0;
  /** @type {(folder: Shape, name: string) => Shape} */
  const entry = (folder, name) => {
    const found = (folder.byName ??= new Map()).get(name);
    if (found) return found;
    const shape = { offset: ++count };
    folder.byName.set(name, shape);
    (folder.sorted ??= []).push([name, shape]);
    return shape;
  };
  for (const file of files) Buffer.from(file.path).toString("latin1").split("/").reduce(entry, top).file = file;
  return { top, count };
}

/** A node of an input, which is made only when a shard resolves its name. */
class InputNode extends Node {
  /** @param {Mount} mount @param {Shape} shape */
  constructor(mount, shape) {
    super(shape.file ? FILE : FOLDER, mount.inode + shape.offset);
    this.mount = mount;
    this.shape = shape;
    this.size = shape.file?.size ?? 0;
  }

  /** @param {string} name @returns {Node | undefined} */
  find(name) {
    const shape = this.shape.byName?.get(name);
    return shape && new InputNode(this.mount, shape);
  }

  /** @param {number} first @returns {Generator<[string, {inode: number, type: number}]>} */
  *entries(first) {
    const { sorted = [] } = this.shape;
    for (let i = first; i < sorted.length; i++) yield [sorted[i][0], new InputNode(this.mount, sorted[i][1])];
  }

  /** @param {Buffer} buffer @param {number} at */
  read(buffer, at) {
    this.mount.read(buffer, (this.shape.file?.start ?? 0) + at);
  }
}

/**
 * @param {import("./contract.js").Input[]} inputs @param {import("./inputs.js").Index[]} indexes
 * @param {(input: number, buffer: Buffer, at: number) => void} read @returns {import("./nodes.js").Inputs}
 */
export function layOutInputs(inputs, indexes, read) {
  const root = new Node(FOLDER, 1);
  let nextInode = 3;
  inputs.forEach(({ name, kind, hash, source, template }, i) => {
    if (name === TABLE) return;
    /** @type {Mount} */
    const mount = { inode: nextInode++, read: (buffer, at) => read(i, buffer, at) };
    let node;
    if (source || template) {
      node = new Node(source ? FOLDER : FILE, mount.inode);
      nextInode += source?.shards ?? 0;
    } else if (kind === "folder") {
      const folder = shapes.get(hash) ?? shapeOf(indexes[i].files);
      shapes.add(hash, folder, 1 + folder.count);
      node = new InputNode(mount, folder.top);
      nextInode += folder.count;
    } else node = new InputNode(mount, { offset: 0, file: indexes[i].files[0] });
    root.files.set(name, node);
    (root.sorted ??= []).push([name, node]);
  });
  return { root, nextInode, read };
}
