# Inputs that changed under `submit` were sealed cut or mixed

**Found by** the testers `clients` (4) and `replay` (7), both models, on 0.4.0.

**How it showed.** A file that was still being copied in was sealed on its first bytes. Two files that were rewritten during hashing gave a job with one old and one new.

**Cause.** A change was noticed only if a read came up short, or if bytes were read twice. A file that grows, or one that the pool already has, gives neither.

**Fix.** Every input's listing, sizes and times are noted before any is read. They are compared after hashing, before each request that can make the job, and at the end of `run`. Any difference stops the command.

Times were not enough: a writer can put them back, and writes through a memory mapping set none (rewritten-input-keeps-its-time, found by a reader of the first fix). Hashing again only where a file's change time had moved was tried, and missed those writes and all of Windows. So the checks before a request and after a run now hash every input again.

**Cost.** `submit` reads its inputs twice, where it read them once, and four times in place of two if it uploads them. `run` reads them once more. A file that is only touched, or is deleted between `jobfile.Load` and `Submit`, stops the job too.

**Test.** `TestAnInputThatChangesAfterItWasFoundIsRefused`, `TestAFileThatKeepsItsSizeAndTimeIsJudgedByItsBytes`, `TestAFileThatIsWrittenThroughAMappingIsJudgedByItsBytes` and `TestAnInputThatGrowsAfterItWasHashedMakesNoJob`.
