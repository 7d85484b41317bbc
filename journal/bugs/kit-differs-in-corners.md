# A kernel differs from the native build in corners

**Found by** testers, who are models, and in reading what earlier fixes had left.

**How it showed.** A model that relied on one of these got another answer than its native build's, with no message.

| The model | Now |
|---|---|
| calls `rand`, `random`, `rand_r`, `initstate` or `setstate` | gets Linux's numbers. `lcong48` fails to link, since the two libraries undo it differently. |
| asks `errno` after a mathematical function, or after `strtod` or `strtol` has read nothing | finds what it would on Linux |
| reads `-nan` | keeps the sign in a `double`. For a `float` the shard fails, since even printing converts it. |
| scans with `%5c` where two letters are left, or appends by `sprintf(text, "%s more", text)` | gets what it would on Linux |
| has a stray `%`, or a format that only Linux knows | fails the shard |
| names `libc.a` by its path, or has a `getopt_long` of its own | gets the kit's functions or its own, as it should, since the kit's are now part of that library |
| draws from one of C++'s distributions, or walks an `unordered_map` | gets what `g++` gives, since [the library is the same](../porting-kit.md) |

**Cause.** A kernel has another C library.

**Cost.** See [the kit's entry](../porting-kit.md). A model whose input has `-nan` for a `float`, and which only asks `isnan`, now fails though it would have been right.

**Test.** `TestRandomNumbersAreLinuxs`, `TestMathsSetsErrnoAsOnLinux`, `TestCornersAreAsOnLinux`, `TestCPlusPlusAgreesWithGNUs` and `TestAModelIsRightOrFails`, in `kit`. The second also found that WASI's `acoshf` gives a number for some negative values.

**What no design removes.** C leaves some things open, and there is no one native answer to match. `0.0 / 0` prints `-nan` on x86 and `nan` on Arm. gcc on x86 works out a call's arguments from the right, and clang from the left. glibc's `sin` rounds differently with fused multiply-add. A read through a null pointer is undefined, and here gives zeros. A check of null pointers [missed `p[5]`, and stopped sound models](kit-seals-a-model-past-its-memory.md). Rust leaves open the order of a hash table: its own `HashMap` with a fixed hasher is walked as on x86, and the crate `hashbrown` as on Arm. `ilogb` and `nextafter` set no `errno`, which C also allows. `TestKnownBug_kit_differs_in_corners` is expected to fail.
