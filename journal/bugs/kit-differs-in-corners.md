# A kernel's C library differs from Linux's in corners

This bug is open.

**Found by** testers, who are models, and in reading what earlier fixes had left.

**How it shows.** A model that relies on one of these gets another answer than its native build's, with no message.

| The model | On Linux | In a kernel |
|---|---|---|
| reads `-nan` into a `float`, or with `strtod` | keeps the sign | drops it |
| asks `errno` after `sqrt(-1)`, `log`, `exp` or `pow` | finds an error | finds none |
| asks `errno` after `strtod` or `strtol` has read nothing | finds none | finds `EINVAL` |
| calls `rand` or `random` | gets one series | gets another |
| gives `strftime` one of GNU's extras, such as `%k` or `%^b` | gets the text | gets none |
| scans with `%5c` where two letters are left | gets those | gets no match |
| reads through a null pointer | crashes | reads zeros |
| has a stray `%` in a format, or prints a buffer into itself, which C leaves undefined | mostly gets what it meant | loses text |
| names `libc.a` by its path when it is linked | gets Linux's `qsort`, `getopt` and `strptime` | probably gets WASI's, and not the kit's; this was not run |

Two more fail the shard, with a message: C++'s `>>` on a number that touches a unit, as in `3.0ft`, and a rare conversion in `strptime`, such as `%U`.

**Cause.** A kernel has another C library, and WebAssembly has no guard page. WebAssembly also leaves the sign of a NaN to the machine at each conversion, so the sandbox must drop it for machines to agree.

**What was tried.** The kit keeps the sign for `%lf`, but cannot for a `float`, which is converted again to be printed. A check of null pointers [missed `p[5]`, and stopped sound models](kit-seals-a-model-past-its-memory.md). The others were not tried.

**Test.** `TestKnownBug_kit_differs_in_corners`, in `kit`, is expected to fail.
