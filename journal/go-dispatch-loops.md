# Giving Go kernels real branches

Go kernels paid the most for the sandbox: a small solver took 1.03 to 1.14 times plain wasmtime's time. Its
WebAssembly showed why. Go makes every function one loop around a `br_table`, so that a goroutine can resume anywhere,
and every `if` and `for` goes round through it. Each such jump paid for our poll, and every float met every other at the
loop's head, which blinded the NaN analysis.

Admission now rebuilds those functions. A jump forward becomes a branch, and a jump back becomes a loop. A jump into the
middle of a loop, and a resumed goroutine, still set the counter and pass a short test at that loop's head. The rewrite
assumes nothing about Go: it matches one exact form, keeps the meaning for every value of the counter, and leaves any
other function alone.

Best of nine against plain wasmtime, on a shared 32-core machine:

| Way | flood solver | flood years | solver on wazero |
|---|---|---|---|
| as Go wrote it | 1.07 | 0.73 | 2.35 |
| branches and loops | 0.35 | 0.52 | |
| **and locals zeroed on the path that resumes** | **0.30** | 0.56 | 1.49 |

I had guessed at 20 to 40%. The zeroing changes no value, but tells the compiler that the resuming path keeps nothing
alive. Its gain is near the noise; I kept it for the solver, which is where a study's time goes. The years' figures
flatter us, since the plain side reads its inputs from real files. Admitting a Go kernel takes 0.35 s instead of 0.18 s.

I did not build a second copy of each function for calls that never resume. It would double the compile time, and a
long loop would fall into the slow copy the first time that its stack grew.

The rewrite is part of admission, and not of loading. Were it wrong, every replay would still give the sealed hash,
because the contract holds the rewritten module. Generated dispatch loops with arbitrary jumps, entered at every
value of the counter, are compared with the original on wasmtime.
