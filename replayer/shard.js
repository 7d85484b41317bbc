// spec-sandbox.md: "The admitted module" and "Running a shard".
import { checking, demand } from "./bytes.js";
import { PAGE_BYTES } from "./contract.js";
import { descriptorCalls, transferCalls } from "./files.js";
import { folderCalls } from "./folders.js";
import { Errno, Memory, NOTSUP, OK } from "./memory.js";
import { FILE, FileSystem, MAX_OUT_BYTES } from "./nodes.js";
import { Exit, processCalls, timeCalls } from "./process.js";
import { fillIn } from "./table.js";
import { Failure } from "./tree.js";
import { workdirCalls } from "./workdir.js";

/**
 * @typedef {{contract: import("./contract.js").Contract, module: WebAssembly.Module,
 *   inputs: import("./nodes.js").Inputs}} Program
 * @typedef {{memory: WebAssembly.Memory, _start: () => void, start?: () => void,
 *   tidepool_pages?: WebAssembly.Global, tidepool_status?: WebAssembly.Global}} Exports
 *   The two globals are those of the kernel as admitted, and `start` is that of the kernel as submitted.
 */

/** V8's frames can be several times the 16 bytes a unit that their values need. Unused stack costs no memory. */
export const RESOURCE_LIMITS = { stackSizeMb: 256 };

const WASI = "wasi_snapshot_preview1";
const EXPORTS = { memory: "memory", _start: "function", tidepool_pages: "global", tidepool_status: "global" };
const [STATUS_TOO_DEEP, STATUS_HOST_SHORT] = [1, 2];
const UNSUPPORTED = `fd_allocate fd_fdstat_set_rights fd_filestat_set_times fd_renumber path_create_directory
  path_filestat_set_times path_link path_readlink path_remove_directory path_symlink proc_raise
  sock_accept sock_recv sock_send sock_shutdown`.split(/\s+/);

/** A failure that only the kernel as admitted can have. */
export class TooDeep extends Failure {}

/** Admission must have made the kernel, so a failure to compile it is a limit of Node's, and no verdict. @param {Uint8Array} kernel */
export function compile(kernel) {
  let module;
  try {
    module = new WebAssembly.Module(new Uint8Array(kernel));
  } catch (error) {
    throw new Error(`Node cannot compile kernel.wasm: ${/** @type {Error} */ (error).message}`);
  }
  checking("kernel.wasm", () => {
    for (const { module: from, kind } of WebAssembly.Module.imports(module)) {
      demand(from === WASI && kind === "function", "it imports something that is no WASI call");
    }
    const kinds = new Map(WebAssembly.Module.exports(module).map(({ name, kind }) => [name, kind]));
    for (const [name, kind] of Object.entries(EXPORTS)) demand(kinds.get(name) === kind, `it does not export ${name}`);
  });
  return module;
}

/**
 * Returns the shard's file for each output, or throws its Failure. Any other error is this machine's, and no answer.
 * @param {Program} program @param {number} index @returns {Buffer[]}
 */
export function runShard({ contract, module, inputs }, index) {
  const shard = contract.onlyShards?.[index] ?? index;
  /** @type {Exports | undefined} */
  let kernel;
  const memory = new Memory(() => /** @type {Exports} */ (kernel).memory.buffer);
  const fs = new FileSystem(inputs, contract.scratchBytes);
  const calls = {
    ...processCalls(memory, fillIn(contract, inputs, shard), contract, shard),
    ...timeCalls(memory, contract, shard),
    ...descriptorCalls(memory, fs),
    ...transferCalls(memory, fs),
    ...(contract.scratchBytes ? workdirCalls(memory, fs, contract.revisedSandbox, contract.stdout) : folderCalls(memory, fs)),
  };
  if (contract.stdout && !contract.scratchBytes) fs.copyStdoutTo(fs.create(contract.stdout));
  try {
    kernel = /** @type {Exports} */ (new WebAssembly.Instance(module, { [WASI]: imports(calls) }).exports);
    if (kernel.memory.buffer.byteLength > contract.memoryBytes) throw new Failure("its memory starts past the limit");
    if (kernel.tidepool_pages) kernel.tidepool_pages.value = contract.memoryBytes / PAGE_BYTES;
    kernel.start?.();
    kernel._start();
  } catch (error) {
    const status = kernel?.tidepool_status?.value;
    if (status === STATUS_HOST_SHORT) throw new Error("this machine has too little memory for the kernel");
    if (status === STATUS_TOO_DEEP) throw new TooDeep("its calls went too deep");
    if (error instanceof WebAssembly.RuntimeError) throw new Failure(`it trapped: ${error.message}`);
    if (!(error instanceof Exit)) throw error;
  }
  let room = MAX_OUT_BYTES;
  return contract.outputs.map(({ name }) => {
    const file = fs.out.files.get(name);
    if (file?.type !== FILE) throw new Failure(`it wrote no /out/${name}`);
    if ((room -= file.size) < 0) throw new Failure("its outputs are too large together");
    return file.bytes;
  });
}

/** Gives each call unsigned parameters, and makes it return its errno. @param {import("./process.js").Calls} calls */
function imports(calls) {
  /** @type {Record<string, (...parameters: (number | bigint)[]) => number>} */
  const functions = Object.create(null);
  for (const name of UNSUPPORTED) functions[name] = () => NOTSUP;
  for (const [name, call] of Object.entries(calls)) {
    functions[name] = (...parameters) => {
      try {
        call(...parameters.map((x) => (typeof x === "bigint" ? BigInt.asUintN(64, x) : x >>> 0)));
        return OK;
      } catch (error) {
        if (error instanceof Errno) return error.code;
        throw error;
      }
    };
  }
  return functions;
}
