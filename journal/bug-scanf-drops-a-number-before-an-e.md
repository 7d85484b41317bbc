# scanf drops a number before an E

**Found by** a tester, a model. Release 0.6.0 has it too. This bug is open.

**How it shows.** `sscanf("85.4E", "%lf", &east)` reads 85.4 on Linux. In a kernel it reads nothing and returns 0, so a model that ignores the count goes on with another value.

**Cause.** The standard calls `85.4E` a failed match, and WASI's library follows it. Linux's does not.

**Why it is open.** The kit can wrap the library's scanner, but that returns 0 both here and for a word, which models try on purpose. Telling them apart needs the inside of a `FILE`.

**A fix to try.** Compare `ftell` before and after the scanner.

**Test.** `TestKnownBug_scanf_drops_a_number_before_an_e`, in `kit`, is expected to fail.
