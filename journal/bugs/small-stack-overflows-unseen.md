# A small stack overflows unseen

This bug is open.

**Found by** a tester, a model, in reading the manual, which only warned of it.

**How it shows.** A kernel in C with a local array of over 64 KiB overwrites its static variables, and goes on.

**Cause.** By default clang 19's linker gives the stack 64 KiB, just above the data. WebAssembly has no guard page.

**Fixed so far.** The kit puts the stack first, so an overflow traps. The manual's command for C now does so too.

**Why it is open.** To the sandbox, C's stack is memory like any other, and only a convention says which variable points to it. To check that variable on admission would need a new version of the contract. That was not tried.

**Test.** `TestKnownBug_small_stack_overflows_unseen`, in `kit`, is expected to fail.
