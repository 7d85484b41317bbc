# Inputs that changed under `submit` were sealed cut or mixed

**Found by** the testers `clients` (4) and `replay` (7), both models, on 0.4.0.

**How it showed.** A file that was still being copied in was sealed on its first bytes. Two files that were rewritten during hashing gave a job with one old and one new.

**Cause.** A change was noticed only if a read came up short, or if bytes were read twice. A file that grows, or one that the pool already has, gives neither.

**Fix.** Every input's listing, sizes and times are noted before any is read. They are compared after hashing, before each request that can make the job, and at the end of `run`. Any difference stops the command.

**Cost.** Two or three more listings of each folder. A file that is only touched, or is deleted between `jobfile.Load` and `Submit`, stops the job too. Where only a file's change time has moved, its input is hashed again, so a rewrite that keeps size and time is seen, and a change of attributes stops nothing. Windows gives no such time. Writes through a mapping set none, as `TestKnownBug_rewritten_input_keeps_its_time` shows.

**Test.** `TestAnInputThatChangesAfterItWasFoundIsRefused`, `TestAFileThatKeepsItsSizeAndTimeIsJudgedByItsBytes` and `TestAnInputThatGrowsAfterItWasHashedMakesNoJob`.
