# A deleted source stranded its reader in a small pool

**Found by** a tester of the core, a model, in a random run. 0.4.0 hangs too.

**How it showed.** Among three owners, one job read the result of another, which was then deleted. A machine was caught, and the reader stood at 100% for ever. Where the source was wrong, two sound machines contradicted it and no dispute came.

**Cause.** A deleted source keeps its votes and takes new ones, but the command that closes a block refused it as deleted.

**Fix.** That command now reaches every sealed job that has its votes.

**Cost.** None.

**Tests.** `source-deleted-in-small-pool.txt`, and `scenarios/deleted-source-strands-its-reader.py` on real processes.
