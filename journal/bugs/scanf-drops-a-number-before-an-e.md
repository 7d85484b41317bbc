# scanf drops a number before an E

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it shows.** `sscanf("85.4E", "%lf", &east)` reads 85.4 on Linux. In a kernel it reads nothing and returns 0, so a model that ignores the count goes on with another value.

**Cause.** The standard calls `85.4E` a failed match, and WASI's library follows it. Linux's does not.

**Fix.** Both libraries use up the same letters. The kit notes those that the scanner takes, with the calls of `stdio_ext.h`. If the match failed on an exponent with no digit, `strtod` reads them again, and the match stands. Every other number is read as before.

**Its kind.** A tester, a model, then found more. On a word such as `NA`, Linux uses up one more letter. It also keeps the sign of `-nan`, and reads `0x.` as 0. The kit now does the same, but the sandbox drops a NaN's sign in any conversion, such as to a `float`. It fails the shard on `nan(ind)`, and on a field that ends just after `0x`.

**What failed.** `ftell` does not work on the file behind `sscanf`. A first wrapper returned a `long double`, and made kernels invalid: the scanner returns a `double` unless the model links `c-printscan-long-double`.

**Cost.** A model must be built again, and gets a new hash.

**Test.** `TestNumbersAreScannedAsOnLinux`, in `kit`, compares 30,000 seeded texts with the native build, across the ends of buffers and of fields.
