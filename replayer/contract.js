// spec.md: "The contract", "Seeds" and "Kept subtrees".
import { Reader, demand, sha256, u64 } from "./bytes.js";

/**
 * @typedef {{contract: string, output: string, shards: number}} Source
 * @typedef {{name: string, hash: string, size: number, kind?: string, source?: Source, template?: true}} Input
 *   A whole one has no kind.
 * @typedef {{name: string, type: string, length: number, reduce: string, keep: number, maxBytes?: number}} Output
 * @typedef {{kernel: string, seed: string, shards: number, memoryBytes: number,
 *   args: string[], inputs: Input[], outputs: Output[], scratchBytes?: number, revisedSandbox?: true,
 *   shardClocks?: true, mayFail?: number, stdout?: string, onlyShards?: number[], table?: {rows: number, columns: string[]}}} Contract
 * @typedef {{start: number, size: number}} Span Adjacent shards.
 */

export const PAGE_BYTES = 65536;
/** The most values in a job's width, and in one concat. */
export const MAX_VALUES = 2 ** 23;
/** With up to 30 smaller blocks at the job's end, this keeps at most 4,096. */
const MAX_EQUAL_SUBTREES = 4066;
const MAGICS = [1, 2, 3, 4, 5].map((version) => `tidepool/${version}/contract/`);
export const [TABLE, MAX_TEMPLATE_BYTES] = [".table", 2 ** 24];
const MAX_FILE_BYTES = 2 ** 26;

/** @param {Buffer} bytes @returns {Contract} */
export function decodeContract(bytes) {
  const r = new Reader(bytes);
  const version = 1 + MAGICS.indexOf(r.take(MAGICS[0].length).toString("latin1"));
  demand(version > 0, "it is not a contract of version 1 to 5");
  /** A kept input's size can pass 2⁵³. @type {Map<string, bigint>} */
  const exactSizes = new Map();
  const contract = {
    kernel: r.hash(),
    seed: r.text(),
    shards: r.u64(),
    memoryBytes: r.u64(),
    args: list(r, () => r.text()),
    inputs: list(r, () => readInput(r, version, exactSizes)),
    outputs: list(r, () => ({ name: r.text(), type: r.text(), length: r.u64(), reduce: r.text(), keep: r.u64() })),
    ...(version >= 4 && { revisedSandbox: /** @type {const} */ (true) }),
    ...(version >= 5 && { shardClocks: /** @type {const} */ (true) }),
  };
  if (version >= 3) readClauses(r, contract, exactSizes);
  r.end();
  demand(version !== 2 || contract.inputs.some(({ kind }) => kind), "it is of version 2, but every input is whole");
  validate(contract);
  validateTable(contract);
  validateOnlyShards(contract);
  return contract;
}

/** @param {Reader} r @param {number} version @param {Map<string, bigint>} exactSizes @returns {Input} */
function readInput(r, version, exactSizes) {
  const input = { name: r.text(), hash: r.hash(), size: r.u64() };
  exactSizes.set(input.name, r.bytes.readBigUInt64BE(r.at - 8));
  const kind = version === 1 ? "" : r.text();
  demand(["", "chunked", "folder", "kept"].includes(kind), "an input has an unknown kind");
  return kind ? { ...input, kind } : input;
}

/** @param {Reader} r @param {Contract} contract @param {Map<string, bigint>} exactSizes */
function readClauses(r, contract, exactSizes) {
  const clauses = list(r, () => ({ key: r.text(), body: new Reader(r.take(r.u64())) }));
  demand(clauses.length > 0 || contract.revisedSandbox, "it is of version 3, but has no clause");
  clauses.forEach(({ key, body }, i) => {
    demand(i === 0 || clauses[i - 1].key < key, "a clause is repeated or out of order");
    const input = contract.inputs.find(({ name }) => key === `source/${name}`);
    const output = contract.outputs.find(({ name }) => key === `max-bytes/${name}`);
    const template = contract.inputs.find(({ name }) => key === `template/${name}`);
    if (template) {
      template.template = true;
    } else if (key === "table") {
      contract.table = { rows: body.u64(), columns: list(body, () => body.text()) };
    } else if (key === "workdir") {
      contract.scratchBytes = body.u64();
      demand(contract.scratchBytes >= 1 && contract.scratchBytes <= 2 ** 31, "the scratch limit is out of range");
      demand(!contract.inputs.some(({ name }) => /^(dev|in|out|tmp)$/.test(name)), "an input has a name of the root's");
    } else if (key === "may-fail" && contract.shardClocks) {
      contract.mayFail = body.u64();
      demand(contract.mayFail >= 1 && contract.mayFail <= 2 ** 22, "the number of shards that may fail is out of range");
    } else if (key === "stdout" && contract.shardClocks) {
      contract.stdout = body.text();
      validateNames([{ name: contract.stdout }]);
    } else if (key === "only-shards" && contract.shardClocks) {
      contract.onlyShards = list(body, () => body.u64());
    } else if (input) {
      input.source = { contract: body.hash(), output: body.text(), shards: body.u64() };
      demand((exactSizes.get(input.name) ?? 0) <= input.source.shards * MAX_FILE_BYTES, `${input.name} is too large`);
    } else {
      demand(output, "it has an unknown clause");
      output.maxBytes = body.u64();
    }
    body.end();
  });
}

/** @template T @param {Reader} r @param {() => T} readItem @returns {T[]} */
export function list(r, readItem) {
  const items = [];
  for (let left = r.u64(); left > 0; left--) items.push(readItem());
  return items;
}

/** @param {Contract} contract */
function validate({ seed, shards, memoryBytes, args, inputs, outputs }) {
  demand(Buffer.byteLength(seed) <= 1024, "the seed is too long");
  demand(shards >= 1 && shards <= 2 ** 30, "the number of shards is out of range");
  demand(memoryBytes > 0 && memoryBytes < 2 ** 32, "the memory limit is out of range");
  demand(memoryBytes % PAGE_BYTES === 0, "the memory limit is not in whole pages");
  demand(!args.some((arg) => arg.includes("\0")), "an argument holds a zero byte");
  demand(total(args, (arg) => Buffer.byteLength(arg) + 1) <= 65536, "the arguments are too long");
  demand(inputs.length <= 1024, "it has too many inputs");
  demand(total(inputs, ({ size, source }) => (source ? 0 : size)) <= 2 ** 38, "the inputs are too large");
  demand(total(inputs, ({ size, kind }) => (kind ? 0 : size)) <= 2 ** 32, "the whole inputs are too large");
  demand(outputs.length >= 1 && outputs.length <= 64, "the number of outputs is out of range");
  demand(width(outputs) <= MAX_VALUES, "the outputs are too wide");
  validateNames(inputs.slice(inputs[0]?.name === TABLE ? 1 : 0));
  validateNames(outputs);
  for (const { name, kind, source } of inputs) {
    demand((kind === "kept") === (source !== undefined), `${name} must have a source if it is kept, and only then`);
    if (!source) continue;
    demand(source.shards >= 1 && source.shards <= 2 ** 30, `the source of ${name} has a wrong number of shards`);
    validateNames([{ name: source.output }]);
  }
  demand(total(outputs, ({ maxBytes }) => maxBytes ?? 0) <= 2 * MAX_FILE_BYTES, "the kept files are too large");
  for (const { name, type, length, reduce, keep, maxBytes } of outputs) {
    if (reduce === "files") {
      demand(type === "" && length === 0 && keep === 0, `${name} keeps files, but has rows`);
      demand(maxBytes && maxBytes <= MAX_FILE_BYTES, `${name} has a wrong bound`);
      continue;
    }
    demand(maxBytes === undefined, `${name} has a bound, but keeps no files`);
    demand(["i64", "f64"].includes(type), `${name} has an unknown type`);
    demand(length >= 1, `${name} has no length`);
    demand(["sum", "min", "max", "top", "concat"].includes(reduce), `${name} has an unknown reducer`);
    demand(reduce === "top" ? keep >= 1 : keep === 0, `${name} has a wrong keep`);
  }
}

/** @param {Contract} contract */
function validateTable({ table, inputs, shards }) {
  const templates = inputs.filter(({ template }) => template);
  demand(Boolean(table) === (inputs[0]?.name === TABLE), "it has only one of a table and its rows");
  demand(table || templates.length === 0, "it has a template, but no table");
  if (!table) return;
  demand([undefined, "chunked"].includes(inputs[0].kind) && !inputs[0].template, "its table is not a plain file");
  demand(!templates.some(({ kind }) => kind), "a template is not whole");
  demand(total(templates, ({ size }) => size) <= MAX_TEMPLATE_BYTES, "the templates are too large");
  demand(shards <= table.rows && table.rows <= 2 ** 30, "the number of rows is out of range");
  demand(table.columns.length >= 1 && table.columns.length <= 1024, "the number of columns is out of range");
  table.columns.forEach((name, i) => {
    demand(Buffer.byteLength(name) <= 200 && !/[{}]/.test(name), "a column has a wrong name");
    demand(Buffer.from(table.columns[i - 1] ?? "").compare(Buffer.from(name)) < 0, "a column is empty or out of order");
  });
}

/** @param {Contract} contract */
function validateOnlyShards({ onlyShards, shards, table }) {
  if (!onlyShards) return;
  demand(shards <= onlyShards.length && onlyShards.length <= 10000, "it lists a wrong number of shards");
  onlyShards.forEach((index, i) => {
    demand(index > (onlyShards[i - 1] ?? -1) && index < (table?.rows ?? 2 ** 30), "a listed shard is out of order or range");
  });
}

/** @param {{name: string}[]} items */
function validateNames(items) {
  items.forEach(({ name }, i) => {
    demand(/^\w[\w.-]{0,199}$/.test(name), "a name has a wrong character or length");
    demand(i === 0 || items[i - 1].name < name, `${name} is repeated or out of order`);
  });
}

/** @template T @param {T[]} items @param {(item: T) => number} measure */
const total = (items, measure) => items.reduce((sum, item) => sum + measure(item), 0);

/** @param {Output[]} outputs */
export const width = (outputs) =>
  total(outputs, ({ reduce, length, keep }) => (reduce === "files" ? 5 : length * Math.max(keep, 1)));

/** @param {string} seed */
export const jobSeed = (seed) => sha256("tidepool/1/seed/", seed);

/** @param {string} seed @param {number} shard */
export const shardSeed = (seed, shard) => sha256(jobSeed(seed), u64(shard));

/** @param {number} shards @param {number} width @param {number} leastLevel @returns {Span[]} */
export function keptSubtrees(shards, width, leastLevel) {
  const limit = Math.min(MAX_EQUAL_SUBTREES, Math.floor(MAX_VALUES / width));
  let size = 2 ** leastLevel;
  while (Math.floor(shards / size) > limit) size *= 2;
  const kept = [];
  for (let start = 0; start < shards; start += size) {
    while (start + size > shards) size /= 2;
    kept.push({ start, size });
  }
  return kept;
}
