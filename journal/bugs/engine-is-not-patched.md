# Releases link an engine with no patch

Open, and narrowed: wasmtime is now never a kernel's only guard.

**Found by** the project's own earlier work.

**No patch could be had.** On 10 January 2027 the Go module of version 48 had only 48.0.0, and no module of version 49 or 50 could be fetched. Debian 12 and conda-forge had no package with wasmtime in its name. A second look later that day found the same, by `go list -m -versions`, `apt-cache search` and `micromamba search`. Its own releases could not be reached. So nothing is pinned. All the flaws below are patched by 48.0.12.

**What a kernel can reach.** RustSec's list of 1 January 2027 has 46 advisories against 48.0.0. We read them against what admission lets through and what the sandbox calls, and wrote no exploit. The list gives only titles, and we also read the CVE records of 0379, 0634 and 0637. Numbers are those after RUSTSEC-2026.

| Advisories | What they need | Can a kernel reach it? |
|---|---|---|
| 0316, 0327, 0353 to 0358, 0361 to 0363, 0378, 0424, 0572, 0633, 0635, 0641, 0643, 0646 to 0648, 0691 | Components, or calls that are asynchronous | No. Admission takes only core modules, and the sandbox makes plain calls. |
| 0325, 0326, 0359, 0364, 0422, 0423, 0568, 0573, 0640, 0693 | Garbage collection, its types, or exceptions | No. Admission refuses them. |
| 0315, 0638 | Fuel | No. The sandbox uses none, and stops a kernel by its time. |
| 0566, 0571 | wasmtime's own WASI | No. The sandbox has its own. |
| 0569, 0636, 0642, 0692 | An export looked up outside a call, call hooks, entry from a second thread, or the compiler Winch | No. The sandbox uses none of those. |
| 0567, 0570 | A library built without threads or garbage collection | No. Admission refuses both features, whatever the library has. |
| 0379 | Over about 256,000 targets in a `br_table`, on arm64 | No. Our reader of modules stops at 65,520. |
| 0634 | A very large frame | **We cannot rule it out.** The advisory gives no size. The limits of 50,000 locals and 50,000 operands do not bound what the compiler spills. |
| 0637 | A jump at the very end of its range | **We cannot rule it out.** A function may have 1 MiB, which is more than some of arm64's branches span. |
| 0639 | Speculation past `memory.copy` or `memory.fill` | **Yes, by those instructions.** To read what leaks takes a timer, and a kernel has no true clock and no threads. Its process holds only its own job. |

**What changed.** wasmtime runs kernels only in a process that the system confines. An agent whose self-test finds no confinement takes wazero as its own engine, reports that class, and offers no wasmtime for checks. Commands do the same, even with `--engine wasmtime`. Nothing is refused. `TestWasmtimeRunsKernelsOnlyWhereTheSystemConfinesThem` shows it on a Linux that has lost seccomp.

**Cost.** Such a machine takes about twice as long over a kernel in C, and up to four times over others. Releases for macOS had only wazero already. An unconfined command compiles its kernel twice, and the first time is wasmtime's compiler at work with the account's rights, though its code is never run.

**What is left.** A kernel that used 0634 or 0637 could give wrong answers for its own job. On Windows it could also read the account's files and use the network, and that confinement has run only under Wine. wazero may have flaws of its own. `packaging/release` builds nothing but a trial until a patch is pinned and checked.

**Test.** `TestKnownBug_engine_is_not_patched` fails until a patch is pinned.
