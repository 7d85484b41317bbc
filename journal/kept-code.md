# Keeping compiled code

A kernel in Go takes 2 s of processor time to compile, and every agent did that again for each job. So did each job of a local study.

| Way | Why not |
|---|---|
| wasmtime's own cache | It is keyed by the module after our load-time rewrites, so a hit still decodes and rewrites the kernel. It wants files, which the compiling child does not have. |
| Code from the pool | The pool, or a gateway, could then run anything on every volunteer's machine. |
| Files with a checksum | That finds damage, but not a file that was copied from elsewhere or planted. |
| **Files with an HMAC** | Chosen. The secret is a file that only the account can read. |

The HMAC covers the kernel's hash, the engine, and the program's build. I first meant to number the format by hand, but every change to a load-time
rewrite would have to remember that, and forgetting would run old code. An upgrade now costs one compilation of each kernel.

Whoever has the account can forge code, but could as well replace the program.

wazero hands out machine code only as the files of its cache, so its code passes through a temporary folder both ways. It is worth the
trouble because the build for macOS has no other engine.

docs/performance.md has the time from a submission to a first shard.

## The losers' code

Commit 3b59861 compiles for each job. The table's other three ways were never committed.
