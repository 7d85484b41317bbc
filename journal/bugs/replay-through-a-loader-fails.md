# `replay` failed when a dynamic loader started it

**Found by** a tester, a model, as it tried to break [an earlier fix](replay-needs-proc.md).

**How it showed.** The command ended with "the engine died", where 0.4.0 gave a match.

**Cause.** The child was then the loader. It started, so the command did not compile by itself.

**Fix.** A child first says that it is this program. One that ends before that counts as none.

**Cost.** One small message for each compilation.

**Test.** `TestAKernelLoadsIfItsChildIsNotThisProgram`.
