# Suspending a shard in place

A volunteer's pause used to cancel the running shards (commit 3b59861). With a pause every five minutes, stretch was 4.0.

A kernel already looks at a word of memory in every loop, to see whether it must stop. It traps if so, and a trap cannot be undone.

| Way | Against |
|---|---|
| The look calls the host | A call that may return keeps a loop's floats on the stack, which cost a Go solver a third of its speed (engine.md). |
| A signal to the thread, whose handler sleeps | It may land in `malloc`, or in Go, with a lock held. Checking where it landed misses a kernel that is mostly in `memory.copy`. |
| Stopping the child process | It is all of a job's shards or none, and does nothing for a program that runs shards itself. |
| **Taking the polled page away** | It needs a fault handler ahead of wasmtime's. |

The last is how Java's threads reach a safepoint. The fault comes only from the look itself, where no lock is held, so the handler may sleep.
A running kernel pays nothing. Only the last was built.

wazero's kernels already visit Go about once a millisecond, through `memory.grow 0`, which has no hook. An import would renumber every function. So the
visit calls an empty function when a global is set, and a listener on that one function holds the goroutine.

The tests pass on Linux, and on Windows under Wine. wasmtime on macOS is untested: we do not ship it there.
