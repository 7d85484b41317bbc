# A kernel in Go shares its clock

This bug is fixed.

**Found by** a model, in giving [each shard a clock](../shard-clocks.md).

**How it shows.** A kernel in Go that seeds a generator from `time.Now` drew the same numbers in every shard. The commands warned that all shards agreed, but the job was sealed.

**Cause.** A job gets its own clocks only if its kernel imports the clock and is not in Go. Every program in Go imports it.

**Fix.** Go's linker keeps `time.Now` only in programs that use it, and the table for stack traces shows that even in a stripped kernel. Such a job is refused until it says `shard_clocks`, so no hash changes unasked. A kernel is spared if package `log` is the only direct caller, and it has none of the methods that turn a time into a Unix number.

We also weighed running a few shards with both kinds of clock. That cannot judge shards of hours, or a model whose shards are nearly all zero, and it would delay each submission.

**Cost.** A kernel in Go that only times itself, or that logs and was stripped, needs the line once. A kernel escapes if it reads the clock through `syscall`, or if it logs, calls `time.Now` only through a variable, and seeds from a field such as `Nanosecond`. It then has the warning, as before.

**Test.** `TestAKernelInGoThatUsesTheTimeMustChooseItsClocks`, in `jobfile`.
