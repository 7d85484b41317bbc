// spec-sandbox.md: "The process" and "Time".
import { sha256, u64 } from "./bytes.js";
import { jobSeed, shardSeed } from "./contract.js";
import { INVAL, need } from "./memory.js";
import { Failure } from "./tree.js";

/**
 * @typedef {import("./memory.js").Memory} Memory
 * @typedef {Record<string, (...parameters: any[]) => void>} Calls WASI calls, which throw an Errno or succeed.
 */

/** Thrown through the kernel when it exits with code 0. */
export class Exit {}

const TICK = 1000n;
const END_OF_TIME = 2n ** 63n - 1n;
const MAX_CLOCK_ID = 3;
const MAX_SUBSCRIPTIONS = 1024;

/**
 * @param {Memory} memory @param {Buffer[]} args @param {import("./contract.js").Contract} contract @param {number} shard
 * @returns {Calls}
 */
export function processCalls(memory, args, { seed, scratchBytes, revisedSandbox }, shard) {
  const ownSeed = shardSeed(seed, shard);
  const environment = [
    `TIDEPOOL_SHARD=${shard}`,
    `TIDEPOOL_JOB_SEED=${jobSeed(seed).toString("hex")}`,
    `TIDEPOOL_SEED=${ownSeed.toString("hex")}`,
    ...(scratchBytes ? [revisedSandbox ? "PWD=/" : "PWD=/.workdir"] : []),
  ];
  const random = randomStream(ownSeed);
  return {
    ...stringCalls(memory, "args", ["kernel", ...args]),
    ...stringCalls(memory, "environ", environment),
    proc_exit(code) {
      throw code === 0 ? new Exit() : new Failure(`the kernel exited with code ${code}`);
    },
    sched_yield() {},
    random_get(buf, size) {
      const bytes = memory.range(buf, size);
      for (let i = 0; i < size; i++) bytes[i] = random.next().value;
    },
  };
}

/** @param {Buffer} seed @returns {Generator<number, never>} */
function* randomStream(seed) {
  for (let n = 0; ; n++) yield* sha256("tidepool/1/random/", seed, u64(n));
}

/** @param {Memory} memory @param {string} prefix @param {(string | Buffer)[]} texts @returns {Calls} */
function stringCalls(memory, prefix, texts) {
  const strings = texts.map((text) => Buffer.concat([Buffer.from(text), Buffer.alloc(1)]));
  return {
    [`${prefix}_sizes_get`](n, size) {
      memory.setU32(n, strings.length);
      memory.setU32(size, Buffer.concat(strings).length);
    },
    [`${prefix}_get`](list, buf) {
      strings.forEach((string, i) => {
        const target = memory.range(buf, string.length);
        memory.setU32(list + 4 * i, buf);
        buf += string.copy(target);
      });
    },
  };
}

/** @param {string} seed @param {number} shard */
function startOfClock(seed, shard) {
  const key = sha256("tidepool/5/clock/", jobSeed(seed));
  let x = BigInt(shard);
  for (let at = 0; at < key.length; at += 4) {
    x = ((x + BigInt(key.readUInt32BE(at))) * 625341585n) % 2n ** 30n;
    x ^= x >> 15n;
  }
  return 10n ** 18n + x * 1001001001n;
}

/**
 * @param {Memory} memory @param {import("./contract.js").Contract} contract @param {number} shard
 * @returns {Calls}
 */
export function timeCalls(memory, { seed, shardClocks }, shard) {
  let now = shardClocks ? startOfClock(seed, shard) : 0n;
  return {
    clock_res_get(id, p) {
      need(id <= MAX_CLOCK_ID, INVAL);
      memory.setU64(p, TICK);
    },
    clock_time_get(id, _precision, p) {
      need(id <= MAX_CLOCK_ID, INVAL);
      now = earlier(now + TICK, END_OF_TIME);
      memory.setU64(p, now);
    },
    poll_oneoff(input, out, n, p) {
      need(n >= 1 && n <= MAX_SUBSCRIPTIONS, INVAL);
      const all = Array.from({ length: n }, (_, i) => readSubscription(memory.range(input + 48 * i, 48), now));
      now = all.map(({ due }) => due).reduce(earlier);
      const ready = all.filter(({ due }) => due === now);
      ready.forEach(({ userdata, tag }, k) => memory.setU64(out + 32 * k, userdata, tag << 16, 0, 0));
      memory.setU32(p, ready.length);
    },
  };
}

/** @param {Buffer} bytes @param {bigint} now */
function readSubscription(bytes, now) {
  const [userdata, tag, timeout, absolute] = [
    bytes.readBigUInt64LE(0),
    bytes[8],
    bytes.readBigUInt64LE(24),
    bytes[40] & 1,
  ];
  const wanted = absolute ? timeout : now + timeout;
  return { userdata, tag, due: tag !== 0 || wanted < now ? now : earlier(wanted, END_OF_TIME) };
}

/** @param {bigint} a @param {bigint} b */
const earlier = (a, b) => (a < b ? a : b);
