# `run` and `replay` compiled without any limit

**Found by** the project's own earlier work, and shown by a tester, a model, on 0.4.0.

**How it showed.** A kernel of 4 MB took both past 3 GiB.

**Cause.** They compiled in their own process, where an engine cannot be stopped.

**Fix.** The command compiles in the bounded child that agents use, with 1.25 GiB and an hour. That is above a pool's limits, so what a pool sealed replays, and `--compile-memory` raises it for anything else. A program that imports `compute` chooses for itself, by `compute.Confinement`, since the child is a copy of that program.

**Cost.** One short process for each kernel that is not in the cache.

**Test.** `compile_limit.txtar`.
