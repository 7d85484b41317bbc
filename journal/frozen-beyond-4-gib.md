# A frozen method beyond 4 GiB

## The problem

An earlier flood method is [its release's own code, built for WebAssembly](frozen-method.md), whose addresses have 32 bits. Release 0.5.0 takes 130 million cells, and ten such terrains.
I had 0.5.0 compute a made-up river of 100 million cells and 100,000 buildings on a pool. Its own `export` took 5.3 GB. The frozen program ran for 531 s, and then out of memory.

## The options

| Option | Reaches | Against it |
|---|---|---|
| Patch the frozen program to hold less | perhaps one terrain of 100 million cells | Each terrain needs 14 bytes a cell, so two need 2.8 of the 3.1 GB before anything is made from them. Each patch could also change a byte. |
| Let the host keep the large arrays | any size | Every package indexes them directly. Paging them behind the code's back would slow each load of a program that is already very slow. |
| A copy of each method's source | any size, at the release's speed | Tens of thousands of lines that drift with every library, or with the job files and contracts that they import. |
| Each method built natively, for each platform | the same | Fifteen executables of about 4 MB in the repository, and five more for each method. Made at release time, they would be missing from a build from source. |
| **The same program, on a memory with 64-bit addresses** | 128 GiB | Only wasmtime has such a memory, so builds without cgo keep the limit. |

Only the last was built, and the others' figures are reckoned. It changes no line of any release's flood code.

## How it works

Go's pointers have 64 bits on WebAssembly too. The compiler only cuts each to 32 as it uses it, and has almost no other i32 but conditions. So [a rewrite](../sandbox/internal/rewrite/widen.go) makes every i32 an i64,
and drops the cuts. It refuses any instruction that is not on its list. Four lines of Go's own runtime are patched, so that the heap and the buffers for the host may lie that high.
WASI has only 32-bit addresses, so the host answers the program's few calls itself. Both engines run the same file, with the same host.

## What it gives

One run each on three busy cores, of which the frozen program uses one. `verify` had `--percent 1`.

| 100 million cells | 0.5.0 | Frozen, 32 bits | Frozen, 64 bits |
|---|---|---|---|
| `export` | 172 s, 5.3 GB | fails after 531 s | 743 s, 5.5 GB |
| `verify` | 137 s, 5.5 GB | not run | 701 s, 4.7 GB |

The two exports have the same SHA-256. The later one came from the pool after its upgrade. A study of method 2 with a terrain of 1 GB of text, which failed before, exports in 96 s.
No study with several large terrains was run.

It costs small exports time, since wasmtime compiles for longer: a tiny study of maps took 27 s of processor time to verify, against 17 s. The programs also lose [their dispatch loops](go-dispatch-loops.md) now, as kernels do.
I did not measure that apart from the change of engine.

## What went wrong

I took every cut to be of an address or a condition, and every address to be loaded with 64 bits. Each had exceptions.

- A call by reflection loads 64 bits of a size that has 32, and relies on the cut. Every report stopped in its template. One of the patched lines mends it.
- The limit of a goroutine's stack is loaded as an i32. The rewrite knows that one load.
- So are the pointers that are passed to the host. **Every ordinary test passed with that fault**, since no small study has such addresses. A test that starts the heap just below 4 GiB found it at once, and costs no memory.
  The rewrite cannot tell those arguments from numbers, so it loads 64 bits of each, and the host cuts the numbers.

## What is left

The release for macOS has only wazero, so [the limit stays there](bugs/old-study-cannot-be-exported.md). A native program would be five times as quick, and is the next step if exports of this size become common.
