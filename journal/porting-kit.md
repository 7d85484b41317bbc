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

**C++.** The old advice, `-fno-exceptions`, refuses any model that has a `throw`. Without it, clang drops the handlers and the link lacks only the functions that throw, which the kit defines to fail the shard. Debian's library turned out to have no `std::ifstream` either.

**Overflow.** A `long` of 32 bits is the other way to seal a wrong answer, so signed overflow fails the shard by default. We guessed that SWMM would pass. It subtracts a date from its mark for "no date", overflows, and discards the result. It so needs `-fwrapv`, which the message names. A false alarm costs one flag, and a miss costs a sealed answer, so the default stayed. The heat example took 4.1 to 4.4 s with the check, and 3.3 to 4.0 s without.

**SWMM 5.2.4, unchanged and with no driver,** ran a made-up town of 60 pipes over a table of 40 storms, with its input as a template and a rain file beside it. A pool with three real agents sealed it, and the export replayed. For all 40, the binary results were the native build's byte for byte, and so were the reports but for their times of day. That is with the setting below. Without it, 29 were.

On the largest storm the first comparison failed: 47 of 650 lines and 13% of the binary file's bytes differed. The cause was the native side. glibc picks other code for its functions on a processor with fused multiply-add, and the surcharged pipes magnify the last bit. So `--compare` is strict by default, and the guide says how to switch that off. That storm took 2.5 to 2.9 s of processor time as a kernel, and 1.2 to 1.8 s natively, on a busy machine.

**Tables.** Of 121 variants of two tables, as people save or type them, one kind was misread in silence: a row of totals became one more storm. It is now refused. So is a cell such as `#DIV/0!`, which the example rejects itself, but which `atof` would read as 0.
