# The kit's getopt dropped an option after a file's name

**Found by** a tester, a model.

**How it showed.** `model town.cfg -r {rain}` got its default rain in every row, and the pool sealed four equal reports.

**Cause.** Linux's `getopt` goes on past a name. WASI's stops there.

**Fix.** The kit has its own, which moves each option before the names. It leaves a model's own `getopt` alone, and that of a model which asks for plain POSIX, as Linux does. To call `getopt_long` instead would have clashed with a model's own `optind`.

**What failed.** The first fix moved an option at once. The tester showed that a model which takes a second value by `args[optind++]` then got the file's name. Linux moves them only at the next call, and so does the kit now. WASI's `getopt_long` had that fault too, and is wrapped. A second tester showed that wrapping `getopt` itself broke a model with a helper of that name, and that a model with its own `getopt.c` could fail to link. So the kit's is now linked as from a library. A third tester showed that `-l c` then put WASI's first, so the kit moves that flag to the end. Since 0.8.0 the kit's is part of the C library, so no order matters.

**Cost.** A model must be built again, and gets a new hash.

**Test.** `TestOptionsAreFoundAsOnLinux`, in `kit`, compares 8,000 seeded command lines with the native build.
