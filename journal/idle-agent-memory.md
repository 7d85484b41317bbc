# An idle agent in under 50 MiB

Since changed: kernels now do run in [child-processes](child-processes.md).

## The problem

A volunteer judges the agent by what `top` shows while it does nothing. The target is 50 MiB. The first agent
showed 55 MiB before any work, and 248 MiB half a minute after a small flood study, with every compiled kernel
closed and Go's heap returned. I had guessed that Go's heap would be the trouble. It was about 6 MiB.

## The steps

Resident size from `/proc/PID/status`, on a 32-core machine, 36 s after a flood study of a few shards. Each row
adds to the one above, and is one run.

| Step | Resident | Anonymous | From files |
|---|---|---|---|
| Close idle kernels after 30 s, and free Go's heap | 248 MiB | 206 | 42 |
| `malloc_trim`, and unmap the program's code | 138 MiB | 111 | 27 |
| A fixed `M_TRIM_THRESHOLD`, set before the first compile | 74 MiB | 46 | 27 |
| At most 4 compiler threads, and unmap the program's constants too | **46 MiB** | 20 | 26 |

Before any work it is now 33 MiB. It uses 50 ms of processor time a minute.

`smaps` showed dozens of heaps of 1 to 10 MiB: glibc gives one to each of wasmtime's compiler threads, and there
was a thread for every core. `malloc_trim` returns the holes in such a heap but not its top, and glibc raises its
own threshold for the top whenever a large block is freed. Even trimmed, each thread kept about 1 MiB. Fewer
threads also make compiling respect the volunteer's cap on cores.

Unmapping clean pages of the program mostly changes the figure, not the machine: the kernel could reclaim them
anyway. Unmapping the constants gained almost nothing here, since they are soon mapped back in large pieces.

## Not built

Running kernels in a child process would return everything at exit, and would also survive a kernel that brings
its process down. It costs a second protocol and a copy of every output, and a stand-in fleet could no longer
share one compiled kernel with the real agent's code.
