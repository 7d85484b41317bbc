# A kit for existing models

**The problem.** SWMM and LISFLOOD-FP each ran on 0.5.0 only with a driver and several workarounds. One of those, a `chdir`, made `fopen("")` succeed. LISFLOOD-FP then wet 20 cells for 1,170, and that was sealed and replayed.

**The empty name.** The C library turns it into the current folder before the sandbox sees it, so only the link can mend it.

| Design | Outcome |
|---|---|
| Wrap `fopen`, `open`, `stat` and the rest | Not built: over a dozen wrappers, and any that is forgotten fails in silence |
| Wrap the one function that splits every path, and pass on an empty rest | Right with `workdir`. Without it, the sandbox reads an empty path as the folder, and stored contracts must keep that. |
| The same, but pass on a path that cannot exist | Chosen. Rust's library goes through it too. |

The function is a weak symbol in the object that has `chdir`. The first kit passed its own tests, which all call `chdir`, and trapped in the example and in SWMM, which do not.

**A script in place of `cc`,** and not a list of flags, lets a makefile work as it is. The headers add to the library's by `#include_next`, since a forced include would come before a model's `_GNU_SOURCE`.

**C++.** The old advice, `-fno-exceptions`, refuses any model that has a `throw`. Without it, clang drops the handlers and the link lacks only the functions that throw, which the kit defines to fail the shard.

**A `long` of 32 bits** was the other way to seal a wrong answer. Up to 0.7.0 the kit looked for lost bits, with clang's checks, a pass for constants, and wrappers round the library. Six bugs got past that, SWMM needed it switched off, and [no check can see an unsigned sum wrap](bugs/kit-misses-unsigned-overflow.md). [Below](#sixty-four-bits) is what replaced it.

**SWMM 5.2.4, unchanged and with no driver,** ran a made-up town of 60 pipes over a table of 40 storms, with its input as a template and a rain file beside it. A pool with three real agents sealed it, and the export replayed. For all 40, the binary results were the native build's byte for byte, and so were the reports but for their times of day. That is with the setting below. Without it, 29 were.

On the largest storm the first comparison failed: 47 of 650 lines and 13% of the binary file's bytes differed. The cause was the native side. glibc picks other code for its functions on a processor with fused multiply-add, and the surcharged pipes magnify the last bit. So `--compare` is strict by default, and the guide says how to switch that off. That storm took 2.5 to 2.9 s of processor time as a kernel, and 1.2 to 1.8 s natively, on a busy machine.

**Tables.** Of 121 variants of two tables, as people save or type them, one kind was misread in silence: a row of totals became one more storm. It is now refused. So is a cell such as `#DIV/0!`, which the example rejects itself, but which `atof` would read as 0.

## Sixty-four bits

The kit compiles for `wasm64`, and then lowers the module: every value keeps its width, and an address is cut to 32 bits where it is used. So the sandbox, its contracts and the checkpoints need no change. A lowered kernel gave the same bits after 26 resumes in wasmtime, and 40 in wazero.

| Choice | Option | Outcome |
|---|---|---|
| Addresses | Allow memory64 in the sandbox | Not built: a new contract, and wazero lacks it |
| | Lower with binaryen 121 | It worked for C, and failed on the first large C++ test. It leaves out vector loads such as `v128.load64_splat`, which clang makes unasked. Debian 12's binaryen is older still. |
| | Lower with 270 lines of our own | Chosen. The kit then needs only Debian's packages. |
| C++ library | LLVM's, as before | Not rebuilt. Its random distributions, `sort` and unordered containers are other algorithms than those of `g++`, so it would still differ in silence. |
| | GNU's | Chosen. It also brings `std::filesystem`, and reads `3.0ft`. Its `configure` knows no WASI, so the recipe edits the machine's own headers. |
| Our own functions | Link them before the library, or by `--wrap` | The order of a model's flags could undo them, and a wrapper also caught a model's own `getopt_long`. |
| | Put them in the library | Chosen, except round files, memory and the scanner |
| `errno` after maths | A wrapper in another file | A loop of `pow` took 1.7 s for 1.2 s. We guessed that the tests of the result were the cost, but it was the second call. |
| | A wrapper in the function's own file | Chosen: 1.3 s |

**What else had to be mended.** For `wasm64`, clang 19 disagrees with its own library on what a comparison of `long double`s returns, and leaves OpenMP's locks undefined. Its `--no-wasm-opt` skips the link too. WASI's `inttypes.h` takes its formats from the compiler, which still thinks that `int_fast16_t` is short.

**Cost.** These are medians of three runs of processor time, on a busy machine. The old kit had `-fwrapv` for SWMM.

| | 32 bits | 64 bits |
|---|---|---|
| SWMM, on a made-up town of 200 pipes (3.7 s natively) | 6.5 s | 6.4 s |
| building and freeing trees of pointers | 0.85 s | 0.94 s |
| a grid with `sqrt` in each cell | 1.03 s | 0.96 s |

SWMM's report and binary results were still the native build's. Pointers take twice the memory. On three cores the libraries take about 1 minute to build for C, 1 more for C++, and 9 for numpy.

**Other people's programs.** We drew 462 of gcc's tests of C at random, which pass natively. 441 gave the same as kernels. 15 use what clang or WebAssembly lacks, such as nested functions, and did not build. Five failed their shard, as they do with 32 bits. None gave another answer in silence. One [crashed admission](bugs/admission-crashes-on-a-function-that-never-returns.md).

## Rust

**The problem.** Rust's targets for WASI have [a `usize` of 32 bits](bugs/rust-cuts-a-usize.md).

| Choice | Option | Outcome |
|---|---|---|
| The cure | Check overflows, and refuse each cast from a wider type | Not built. It misses `usize::MAX`, wrapping arithmetic and the hash of a slice, and would refuse most crates. |
| | A target of our own, linked and lowered as C is | Chosen. The standard library needed eight calls redirected to the kit's, and a 64-bit `c_long`. |
| The compiler | The user's own | Not built. The library's source must be that compiler's, and our edits fit one version. |
| | Debian 12's `rustc-web` 1.85, unpacked in the cache | Chosen. It has the LLVM of clang-19, and knows the edition of 2024. |
| The processor's name | `wasm64` | Not built. Rust's library and crates look for `wasm32` beside WASI. |
| | `wasm32`, with pointers of 64 bits | Chosen |

The first use takes a minute on two cores, and leaves 300 MB in the cache.

**Other people's crates.** One program used Debian's `rand`, `rand_distr`, `serde_json` with derived types, `csv`, `num-bigint` and `rustc-hash`, and 2.4 GiB of memory. Debian strips the crate `wasi`, so a stand-in declared its one import. Only the order of a `HashMap` with a fixed hasher differed from the native build's, since x86 searches 16 slots at once and the portable code 8. The kit's library now searches 16. `rayon` 1.6 failed its shard, as it could start no thread.

## What is made to match Linux

| If the model | Then with the kit |
|---|---|
| uses `long`, `size_t`, `time_t` or pointers | they have 64 bits, as on Linux, though the memory stays under 4 GiB |
| calls `rand`, `random`, `rand_r` or `drand48` | it gets Linux's numbers |
| asks `errno` after `sqrt`, `exp`, `strtod` and their like | it finds what it would on Linux |
| tries an empty name, to see whether it was given a file | nothing is found, as on Linux. Without the kit, `stat("")` finds the current folder. |
| calls `mkstemp`, `mkdtemp`, `tmpfile`, `tmpnam` or `realpath` | they work in a job with `workdir = true` |
| calls `clock`, `getpid` or `signal` | they work, and give the same on every machine |
| calls `qsort` | equal items keep their order, as on Linux. |
| scans `85.4E` or `NA` with `%f` | it gets what it would on Linux. On `nan(ind)`, or on `-nan` for a `float`, the shard fails. |
| calls `getopt` | options may follow the names of files, as on Linux |
| calls `strptime` | it gets what it would on Linux. On a rare conversion, such as `%s` or `%U`, the shard fails. |
| has a format that only Linux knows, such as `%Ld`, a stray `%`, or `%k` for `strftime` | the shard fails, and its log shows the format |
| prints or scans a `long double` | it must be linked with `-lc-printscan-long-double`, or the shard fails. That type has 128 bits, as on Linux for Arm. |

A rare construct of OpenMP, such as `taskloop`, fails to link.
