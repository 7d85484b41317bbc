# `replay` failed in a bare chroot, or under an emulator

**Found by** the tester of the clients, a model, as it tried to break [an earlier fix](compiling-has-no-limit.md).

**How it showed.** A sound export got no verdict with no `/proc`, under qemu with no handler for its programs, and on wazero with no temporary folder. 0.4.0 replayed it in all three.

**Cause.** That fix compiled every kernel in a child, which is this program started again.

**Fix.** If no child can start, the command compiles in its own process, as it did before. It watches its own peak of memory meanwhile, and ends at the same limit. Agents still need their children.

**Cost.** Such a compilation has no limit on its time. Outside Linux only wazero's memory is seen.

**Test.** `compile_limit.txtar`.
