# A second replayer, from the specification alone

## The problem

A specification that only its own program has met may leave things out, and nobody would know until a regulator
needed it. So `replayer/` was written from `docs/spec.md`, `docs/spec-sandbox.md` and the vectors, without reading the
Go code, and then compared with the `tidepool` program from outside.

It uses no npm package, since a regulator would have to trust and keep that too. `node:wasi` was no option: the
sandbox's clock, random bytes and files are its own.

## What agreed

All 100 frozen vectors passed at the first run. So did 1,200,000 random WASI calls (`PROBE_SHARDS=3000`), compared by
errno and by a hash of the memory after each. To see that this probe can fail, five one-line faults were planted in the
replayer's WASI, and it caught all five. 47 edges of memory, depth, NaNs and limits agreed too. The WASI section needed no mending.

## What the specification lacked

Found with 21 kernels at the engines' limits, and 42 odd archives given to both readers.

| It said | What was so |
|---|---|
| 8 MiB of stack is enough | Not on V8. 195 calls with 999 vector parameters needed between 8 and 10 MiB. 39,000 calls of a small function that repeats 100 vector products after its call needed over 32 MiB, presumably because the optimiser keeps them. Units do not bound an optimiser's frames. The replayer asks for 256 MiB |
| nothing of 1,000 imports, 65,520 `br_table` targets or 1,048,576 elements in a segment | admission refuses more |
| refuse "a link or a folder" | which attributes count depends on the system that made the entry. The two readers differed both ways |
| refuse a bomb, naming the part | it did not say which part, nor that a changed seal is refused as `seal.sig` |
| the time is UTC | February 30 and second 60 are refused |
| nothing of a `kernel.wasm` that is no admitted module | it is refused, and is no mismatch |
| nothing of the vectors' `fields` | they leave out empty lists and a `keep` of 0 |

## What still differs

Three repacked archives with faulty ZIP headers get two verdicts. Tidepool accepts bytes before the first entry, and a
CRC-32 of 0. The replayer accepts an entry that promises a data descriptor and has none. Every part is still checked by
its SHA-256, so neither can accept a false result, and an archive as Tidepool wrote it is covered by its comment.
Defining one verdict would have meant restating one ZIP library's habits, so the specification allows either verdict
for the first and the last. Accepting a CRC-32 of 0 departs from it.

## One export on four engines

100,000 Muncie years in 100 shards, on 6 threads of a busy machine, one run each. All gave `1cdee172…26ea412f`.

| wasmtime | wazero | Node 20.20 | wazero on arm64, under qemu |
|---|---|---|---|
| 1.9 s | 2.1 s | 1.7 s | 13.3 s |
