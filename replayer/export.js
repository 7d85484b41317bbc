// spec.md: the parts of "The export", checked in the order of its table.
import { closeSync, openSync } from "node:fs";
import { Invalid, Reader, Refusal, checking, demand, hexHash, sha256 } from "./bytes.js";
import { decodeContract, keptSubtrees, width } from "./contract.js";
import { decodeValue, outputsJSON, resultHash } from "./encoding.js";
import { MAX_ENTRIES, MAX_INDEX_BYTES, checkChunks, decodeIndex, partName } from "./inputs.js";
import { DIGEST_BYTES, checkDigests } from "./kept.js";
import { checkSignature, parseSeal } from "./seal.js";
import { Overflow, fold } from "./tree.js";
import { ARCHIVE, Archive } from "./zip.js";

/**
 * @typedef {import("./contract.js").Contract} Contract
 * @typedef {import("./seal.js").Seal} Seal
 * @typedef {import("./contract.js").Span & {encoding: Buffer}} Subtree
 * @typedef {{folder: string, contract: Contract, kernel: Buffer, submitted: Buffer,
 *   inputs: import("./inputs.js").Stored[]}} Recipe What it takes to run the export's own job, or a source.
 * @typedef {Recipe & {seal: Seal, subtrees: Subtree[], failed: number[], sources: Map<string, Recipe>}} Parts
 * @typedef {<T>(name: string, maxBytes: number, check: (bytes: Buffer) => T) => T} Part Reads and checks one.
 * @typedef {{archive: Archive, unread: Set<string>, part: Part, sources: Map<string, Recipe>, begun: Set<string>,
 *   held: Map<string, Buffer>, folders: Map<string, import("./inputs.js").Stored>, leftOut: Map<string, number>}} Reading
 *   `leftOut` has the name of the index of each folder that an earlier job holds, with its number of parts.
 * @typedef {Parts & {path: string}} Export
 */

/** By the version of the seal. @type {Record<string, string>} */
const README_HASHES = {
  1: "c098e2ba051ba606e2da664dbaecf9328f1a3a8c0fe3cfa33a12a7832e23dcd6",
  2: "88cddb112bc29b583bdbf7ff024546212fe3693029f80c26472283823a9d6a34",
};
const MAX_TEXT_BYTES = 4096;
const MAX_CONTRACT_BYTES = 2 ** 20;
const MAX_SOURCES = 1024;
const MAX_KERNEL_BYTES = 2 ** 26;
/** The most that one of Node's buffers holds. */
const MAX_BUFFER_BYTES = 2 ** 32;

/** Reads an export, and makes every check that needs no shard to be run. @param {string} path @returns {Export} */
export function openExport(path) {
  const fd = openSync(path, "r");
  try {
    return { ...readParts(new Archive(fd)), path };
  } finally {
    closeSync(fd);
  }
}

/** @param {Archive} archive @returns {Parts} */
function readParts(archive) {
  const unread = new Set(archive.entries.keys());
  /** @type {Part} */
  const part = (name, maxBytes, check) => {
    unread.delete(name);
    return checking(name, () => check(archive.unpack(name, maxBytes)));
  };

  const [seal, statement] = part(
    "seal.txt",
    MAX_TEXT_BYTES,
    (bytes) => /** @type {const} */ ([parseSeal(bytes), bytes]),
  );
  part("README.txt", MAX_TEXT_BYTES, hashing(README_HASHES[seal.version]));
  if (seal.poolKey !== "none") part("seal.sig", 64, (bytes) => checkSignature(seal.poolKey, statement, bytes));
  /** @type {Map<string, Recipe>} */
  const sources = new Map();
  /** @type {Reading} */
  const reading = { archive, unread, part, sources, begun: new Set(), held: new Map(), folders: new Map(), leftOut: new Map() };
  const recipe = readRecipe(reading, "", seal.contract);
  checkSources(seal, reading);
  const { contract } = recipe;
  checking("kernel-submitted.wasm", () => hashing(seal.submittedKernel)(recipe.submitted));
  const { subtrees, root } = part("subtrees.bin", MAX_BUFFER_BYTES, (bytes) => readSubtrees(seal, contract, bytes));
  const json = Buffer.from(outputsJSON(contract.outputs, root));
  part("outputs.json", json.length, (bytes) => demand(bytes.equals(json), "it is not the text of the result"));

  for (const name of unread) throw new Refusal(name, "it does not belong in this export");
  checking(ARCHIVE, () => archive.checkContainer());
  return { ...recipe, seal, subtrees, failed: root.failed, sources };
}

/** @param {Reading} reading @param {string} folder @param {string} contractHash @returns {Recipe} */
function readRecipe(reading, folder, contractHash) {
  const { archive, unread } = reading;
  /** @type {Part} */
  const part = (name, maxBytes, check) => reading.part(folder + name, maxBytes, check);
  const contract = part("contract.bin", MAX_CONTRACT_BYTES, (bytes) => decodeContract(hashing(contractHash)(bytes)));
  /** Keeps one copy of what the steps of a chain share. @type {(hash: string, bytes: Buffer) => Buffer} */
  const once = (hash, bytes) => reading.held.get(hash) ?? (reading.held.set(hash, bytes), bytes);
  const kernel = once(contract.kernel, part("kernel.wasm", MAX_KERNEL_BYTES, hashing(contract.kernel)));
  const submitted = part("kernel-submitted.wasm", MAX_KERNEL_BYTES, (bytes) => once(hexHash(bytes), bytes));
  const room = { bytes: MAX_INDEX_BYTES, entries: MAX_ENTRIES };
  /** @param {import("./contract.js").Input} input @returns {import("./inputs.js").Stored} */
  const readInput = (input) => {
    const { name, hash, size, kind, source } = input;
    if (source) {
      const { outputs, shards } = readSource(reading, source.contract).contract;
      const output = outputs.find(({ name, reduce }) => name === source.output && reduce === "files");
      if (!output || shards !== source.shards) throw new Refusal(`${folder}contract.bin`, `${name} is not what its source keeps`);
      const digests = part(`indexes/${name}`, shards * DIGEST_BYTES, (bytes) => checkDigests(input, shards, output, bytes));
      return { files: [], chunks: [], places: [], digests };
    }
    if (!kind) {
      const bytes = part(`inputs/${name}`, size, (bytes) => {
        demand(bytes.length === size, "its size is not the contract's");
        return once(hash, hashing(hash)(bytes));
      });
      return { files: [{ path: "", start: 0, size }], chunks: [], places: [bytes] };
    }
    const key = `${kind} ${hash} ${size} ${name}`;
    const earlier = reading.folders.get(key);
    if (earlier && !archive.entries.has(`${folder}indexes/${name}`)) {
      reading.leftOut.set(`${folder}indexes/${name}`, 1 + earlier.files.length);
      return earlier;
    }
    const index = part(`indexes/${name}`, MAX_INDEX_BYTES, (bytes) => decodeIndex(input, hashing(hash)(bytes), room));
    const places = index.files.map((file) => {
      const path = folder + partName(name, file);
      unread.delete(path);
      return checking(path, () => archive.locate(path, file.size));
    });
    const stored = { ...index, places };
    checkChunks(archive.fd, folder, name, stored);
    if (kind === "folder" && !earlier) reading.folders.set(key, stored);
    return stored;
  };
  const own = contract.inputs.map((input) => (input.source ? undefined : readInput(input))); // first, since a source may lack them
  return { folder, contract, kernel, submitted, inputs: contract.inputs.map((input, i) => own[i] ?? readInput(input)) };
}

/** @param {Seal} seal @param {Reading} reading */
function checkSources(seal, { archive, sources, leftOut }) {
  const parts = [...leftOut.values()].reduce((sum, count) => sum + count, archive.entries.size);
  for (const name of leftOut.keys()) checking(name, () => demand(parts > MAX_ENTRIES, "it is missing"));
  const sealed = /; sources (.*)/s.exec(seal.assurance);
  if (!sealed) return;
  const kernels = [...sources].sort(([a], [b]) => (a < b ? -1 : 1)).map(([, { submitted }]) => sha256(submitted));
  checking("sources/*/kernel-submitted.wasm", () => demand(hexHash("tidepool/1/sources/", ...kernels) === sealed[1], "the seal names other kernels"));
}

/** @param {Reading} reading @param {string} hash its contract's */
function readSource(reading, hash) {
  const folder = `sources/${hash}/`;
  if (reading.begun.add(hash).size > MAX_SOURCES) throw new Refusal(`${folder}contract.bin`, "there are too many sources");
  const source = reading.sources.get(hash) ?? readRecipe(reading, folder, hash);
  reading.sources.set(hash, source);
  return source;
}

/** A check that passes on only bytes with this hash. @param {string} hash @returns {(bytes: Buffer) => Buffer} */
function hashing(hash) {
  return (bytes) => {
    demand(hexHash(bytes) === hash, `its hash is not ${hash}`);
    return bytes;
  };
}

/** @param {Seal} seal @param {Contract} contract @param {Buffer} bytes */
function readSubtrees(seal, contract, bytes) {
  const r = new Reader(bytes);
  const kept = keptSubtrees(contract.shards, width(contract.outputs), Number(seal.leastLevel ?? 0));
  const subtrees = kept.map((span) => ({ ...span, encoding: r.take(r.u64()) }));
  r.end();
  const hash = hexHash("tidepool/1/subtrees/", ...subtrees.map(({ encoding }) => sha256(encoding)));
  demand(hash === seal.subtrees, "its subtrees are not those in the seal");
  const root = foldSubtrees(contract, subtrees);
  demand(root.failed.length <= (contract.mayFail ?? 0), "more shards have failed than may");
  demand(resultHash(seal.contract, contract, root) === seal.result, "it does not fold to the seal's result");
  return { subtrees, root };
}

/** @param {Contract} contract @param {Subtree[]} subtrees */
function foldSubtrees(contract, subtrees) {
  const byStart = new Map(subtrees.map((subtree) => [subtree.start, subtree]));
  try {
    return fold(contract.outputs, { start: 0, size: contract.shards }, ({ start, size }) => {
      const subtree = byStart.get(start);
      return subtree?.size === size ? decodeValue(contract, subtree, subtree.encoding) : undefined;
    });
  } catch (error) {
    throw error instanceof Overflow ? new Invalid(error.message) : error;
  }
}
