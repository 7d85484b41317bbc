# The kit's getopt dropped an option after a file's name

**Found by** a tester, a model.

**How it showed.** `model town.cfg -r {rain}` got its default rain in every row, and the pool sealed four equal reports.

**Cause.** Linux's `getopt` goes on past a name. WASI's stops there.

**Fix.** The kit wraps it, and moves each option before the names. It leaves a model's own `getopt` alone, and that of a model which asks for plain POSIX, as Linux does. To call `getopt_long` instead would have clashed with a model's own `optind`.

**Cost.** A model must be built again, and gets a new hash.

**Test.** `TestOptionsAreFoundAsOnLinux`, in `kit`, compares 3,000 seeded command lines with the native build.
