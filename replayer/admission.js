// spec.md: "The kernel as submitted". admission.wasm is Tidepool's own code, so it can refuse an export but never pass one.
import { readFileSync } from "node:fs";

const [OK, BADF] = [0, 8];
const [STDOUT, NOT_ADMITTED] = [1, 1];

class Exit extends Error {
  /** @param {number} status */
  constructor(status) {
    super(`admission ended with status ${status}`);
    this.status = status;
  }
}

/** Returns a kernel as admitted, or nothing if it cannot be. @param {Buffer} submitted @returns {Buffer | undefined} */
export function admit(submitted) {
  /** @type {Buffer[]} */
  const written = [];
  let unread = submitted;
  const view = () => new DataView(memory.buffer);
  /** @type {(...places: number[]) => number} */
  const zero = (...places) => (places.forEach((at) => view().setUint32(at >>> 0, 0, true)), OK);
  /** Go passes one buffer at a time. @type {(list: number, count: number, move: (buffer: Buffer) => number) => number} */
  const transfer = (list, count, move) => {
    const [at, size] = [0, 4].map((offset) => view().getUint32((list >>> 0) + offset, true));
    view().setUint32(count >>> 0, move(Buffer.from(memory.buffer, at, size)), true);
    return OK;
  };
  /** @type {Record<string, (...args: any[]) => number>} */
  const calls = {
    args_sizes_get: zero,
    environ_sizes_get: zero,
    clock_time_get: (_clock, _precision, at) => (view().setBigUint64(at >>> 0, process.hrtime.bigint(), true), OK),
    poll_oneoff: (_in, _out, _n, count) => zero(count),
    fd_prestat_get: () => BADF,
    fd_read: (_fd, list, _n, count) => transfer(list, count, (buffer) => {
      const size = unread.copy(buffer);
      unread = unread.subarray(size);
      return size;
    }),
    fd_write: (fd, list, _n, count) => transfer(list, count, (buffer) => (fd === STDOUT && written.push(Buffer.from(buffer)), buffer.length)),
    proc_exit: (status) => {
      throw new Exit(status);
    },
  };
  const module = new WebAssembly.Module(readFileSync(new URL("admission.wasm", import.meta.url)));
  const imports = Object.fromEntries(WebAssembly.Module.imports(module).map(({ name }) => [name, calls[name] ?? (() => OK)]));
  const { exports } = new WebAssembly.Instance(module, { wasi_snapshot_preview1: imports });
  const memory = /** @type {WebAssembly.Memory} */ (exports.memory);
  try {
    /** @type {() => void} */ (exports._start)();
  } catch (error) {
    if (!(error instanceof Exit) || error.status > NOT_ADMITTED) throw error;
    if (error.status === NOT_ADMITTED) return undefined;
  }
  return Buffer.concat(written);
}
