# Keeping an old flood method

The limit of 3 GiB below was [later lifted](frozen-beyond-4-gib.md).

## The problem

`flood verify` must rebuild a study of release 0.3.0 byte for byte, for ever, even one that is now refused. Method 2 changes the loader, the planner, the kernel's
inputs, the results and the report. That is nearly all of the 9,000 lines that method 1 consists of.

## The options

| Option | Source that stays | Against it |
|---|---|---|
| `if method == 1` in the live packages | a branch for each change | Every refusal, sentence of the report and byte of an input needs one, and the old planner would stay whole. |
| A copy of the packages | about 9,000 lines, and again for each method | It still uses today's TOML, templates, Unicode tables and job files, so an upgrade of any can change a byte. |
| Telling the user to fetch 0.3.0 | none | The spec promises that later releases verify. |
| **The release's own check, built for WebAssembly** | 240 lines to run it, 170 in its driver, and a patch of 4 files | 3.7 MB in the repository, a slower check, and 3 GiB of memory at most. |

Only the last was built. It freezes the libraries and the Go runtime with the code, and a test builds the same bytes from commit 9ee8d5f.

The kernels' sandbox does not fit it: the old code writes job folders, and SQLite does not build for WebAssembly. So it runs on plain wazero with one scratch folder, and sends
its two queries of a GeoPackage to the host. The host then runs the shards of the very files that the program unpacked and checked.

## What it costs

Exports that 0.3.0's own program made on a pool, checked with `--percent 1` on three cores of a machine at load 60 to 90, one run each. The JSON of both programs was the same in every case.

| Export | 0.3.0 | Frozen |
|---|---|---|
| Muncie with three scenarios | 4.5 s, 150 MB | 9.5 s, 320 MB |
| Muncie in full mode | 2.0 s | 5.4 s |
| Muncie with a hydrograph that is cut off, which is now refused | 1.9 s | 5.6 s |
| Muncie with a USGS record and a GEV | 3.4 s | 7.0 s |
| Philadelphia's maps, with a GeoPackage | 1.0 s | 5.4 s |
| Charleston, with tide, surge and rain | 4.5 s | 10.2 s |
| 25 million cells, the most that 0.3.0 took, and 250,000 buildings in a GeoPackage | 17 s, 2.3 GB | 177 s, 2.9 GB |

About 3 s of each is compiling. The largest had a live heap of 780 MB. Each further scenario with earthworks on such a terrain adds about 400 MB, by reckoning, so half a dozen
would pass the limit. `verify` then says to use 0.3.0. A copy of the source would not have that fault, and it is the price of this choice.

## What went wrong

- **WASI has no "no such file" for an empty path**, by which the release asked for a `.prj` file that an export lacks. The frozen exports caught it.
- **The large export crashed once in two runs**, with "bad pointer in Go heap". My first guess was an address above 2 GiB. But the pointer, 0x34250000, was function 0x2425, `Money.Short`. Go gives
  WebAssembly's functions addresses from 256 MiB up, package reflect keeps them as pointers when a template calls a method, and a large heap has the same addresses. A heap of 1 GB
  that was freed, with `GOGC=1`, crashed a small export at once. The driver now moves the heap's start past the last function, which costs 850 MB of addresses and no memory, and that run passes.
  No small test would have found this.
- **wazero's own memory grows by copying**, and the large export took 9.7 GB. Giving it 4 GiB of capacity took 4.9 GB, and a second run in one process cleared all of it, for 4 s. The sandbox's reserved addresses have neither fault.

## The losers' code

The first driver, whose heap met its functions' addresses and whose memory grew by copying, is in 2b7f22f. Both were mended in d440ba7, and their effects on time were not measured apart.
