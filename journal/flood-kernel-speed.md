# The flood kernel's speed

Since changed: this solver, which is in commit 3b59861, was replaced. See [flood-scheme](flood-scheme.md) and [flood-vectors](flood-vectors.md).

The kernel's speed multiplies the whole fleet's, so it was measured as WebAssembly in the real sandbox
(wasmtime), not natively. Figures are process CPU time for one shard, with rivals run alternately. The machine was
a 32-core Xeon that other work kept at a load of 10 to 140, which can double any one run; each cell is the range seen.

## The solver

The starting design's trial solver took 2 to 5 s natively for one Muncie flood. Three changes came before any profile:

- **Sweep only wet cells.** Each row keeps sorted spans of cells that are wet or beside water: 2,933 of 11,008
  at 15,000 cfs. A test shows that the result has the same bits as sweeping everything.
- **One pass, in place.** The papers' three passes (faces, limiter, depths) become one, since a cell's old depth is
  dead once its east and south faces are done. The limiter becomes a refund afterwards: 6 cells needed a look in the last step.
- **A table for h^(7/3)**, indexed by the float's own bits.

Natively a step took 82 µs against 1,166 µs for the plain scheme, which stays in `hydro/plain_test.go` as oracle and rival.
A flood took 0.8 to 1.5 s. Then the same code took **4.7 s** as WebAssembly.

The disassembly showed why. Go has no `goto` in WebAssembly, so it sends every taken branch back through one
`br_table` at the top of the function, where the engine also checks its epoch and spills every local. So the rivals removed branches.
Later the sandbox's admission learnt to turn that table into real branches, and the question was asked again:

| Design | 2-hour flood, ms | 12-hour flood, s | 12-hour flood with real branches, s |
|---|---|---|---|
| A. `if` for max, dry faces and still neighbours (796e45c) | 192 to 318 | 3.7 to 4.8 | 1.26, 1.26, 2.49 |
| B. no branch: `abs` for max, `copysign` for gates | 142 to 259 | 2.2 to 4.5 | 1.59, 1.62, 1.69 |
| C. dry faces gated by zeros in the table; open faces remembered | 118 to 222 | 3.0 to 3.3 | not run |
| **D. C, with rare cells flagged in a bit mask** | 154 to 226, beside C's 173 to 220 | not run | **1.19, 1.19, 1.19** |
| E. D with a table a quarter the size | 149 to 240, in that same run | not run | not run |

D stays, but its lead over A fell from about 1.5 times to 6%. The general cure in the sandbox was worth more than all the
tuning here, and helps every Go kernel. E showed no gain for its lost accuracy.

What is left is latency: depth, table, division and new depth form one long chain for each cell. SIMD would
help, but Go cannot emit it for WebAssembly.

**Stopping at a steady state failed.** After 10 of the 12 hours, the cell furthest from its final level was still
3 to 900 mm away, over seven flows from 4,000 to 29,000 cfs. No safe tolerance would ever stop a run.

## The years

A shard of 1,000 Muncie years, in ms:

| Change, each on top of the last | Through the table | With real branches |
|---|---|---|
| first version | 28.8 to 29.5 | 17.4 to 20.6 |
| normal quantile by a rational function, without a call | 26.3 to 27.2 | 15.1 to 21.2 |
| curves read without branches | 24.1 to 25.0 | 15.2 to 22.7 |
| list the wet buildings, instead of scanning all | 23.3 to 28.0 | 16.3 to 20.2 |
| curves read with `if` again | | 17.0 to 19.0, beside 19.0 to 24.6 without |

The branch-free curves were dropped, being slower in the end and harder to read. The guess that scanning 682 depths
dominated was wrong; the list stays because it makes a year cost what is wet, which matters at 100,000 buildings.
Reading only a curve's two nearest points would save 10 to 20%, but lets a sampled curve fall with depth.
One Philox call gives a building all four of its draws, where a call for each variable would take four.

## Starting a shard

A shard of one year took 2.2 ms: 0.9 to start Go and write six files, 0.7 to read its inputs, 0.5 to decode them.
So the default is 1,000 years a shard, and the depths table is read in place. `encoding/hex` had linked `fmt`
into the kernel; without it the module fell from 2.88 to 2.53 MB, its compile from 5.0 to 4.3 CPU seconds, and a shard by about 0.3 ms.
