# A small stack overflows unseen

**Found by** a tester, a model, in reading the manual, which only warned of it.

**How it shows.** A kernel in C with a local array of over 64 KiB overwrites its static variables, and goes on.

**Cause.** By default clang 19's linker gives the stack 64 KiB, just above the data. WebAssembly has no guard page.

**Fixed so far.** The kit puts the stack first, so an overflow traps. The manual's command for C now does so too.

**Fix.** A new job's kernel is refused if its stack lies above its data and may need over 64 KiB. `sandbox/stack.go` reads each function's frame, and adds the frames up along every chain of calls. An indirect call may reach any function of its type. Recursion with a frame, `alloca` and arrays of variable length have no bound. Stored contracts, their extensions and their replays are not checked.

**Other ways.**

- Refusing every stack that lies above the data is simpler, but refuses nearly every small program in C, and the project's own test kernels.
- A trap at each move of the stack pointer would change the admitted kernel, and so the hashes of sound jobs. It also needs the stack's lower end, which a module does not give.

**Cost.** A kernel whose recursion is shallow, or whose stack was only made larger, is refused though it is sound, and gets new hashes with the flags.

**What it cannot see.** The check knows LLVM's default layout. It passes a kernel with no initialised data at all, since that looks the same with its stack first. It also misjudges a stack that was made smaller than the default, above variables that start as zero. Our first rule was that any data below the stack pointer shows the fault. But Python's interpreter is an image of a running program, with data within a stack that comes first.

**Test.** `TestAKernelWhoseStackCanOverflowIsRefused`, in `jobfile`, and `TestOnlyAStoredKernelMayOverflowItsStack`, in `internal/api`.
