# An engine that was known to be faulty disputed a right seal

**Found by** a tester, a model. wasmtime began to miscompile a kernel, and a later job showed that. A ban then had an earlier job rechecked on wasmtime. It was disputed, and 21 of 24 machines were caught.

**Cause.** `blameEngine` reached only the kernel's open jobs.

**Fix.** Its sealed jobs now *avoid* the engine: the votes for their seals stand, but no other vote on it counts, and their leases assign another. Recount commands go through all jobs for that, 128 at a time. A vote that comes first warns its job at once. The rise to version 6 of the rules does the same for faults that are known already.

**Cost.** Those rechecks run on the slower compiler, and not on agents that can be assigned none.

**Left.** A recheck can come [before any job has shown the fault](new-miscompile-disputes-a-right-seal.md).

**Tests.** `TestLives`, and the transcript `engine-avoided-in-recheck`.
