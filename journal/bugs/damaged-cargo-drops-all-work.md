# A damaged cargo dropped all of an agent's work

**Found by** a tester, a model, on release 0.6.0.

**How it showed.** An emptied file in an agent's spool cost 29 runs of one shard. By the code, any other damage to a block's kept files would have the agent drop all its leases and answers.

**Cause.** The spool's answers have checksums, but its cargoes had none. The pool takes wrong bytes for a gateway's forgery.

**Fix.** The answer in the spool has its cargo's CRC-32. The agent checks that before it sends the first piece, and gives only that block back.

**Cost.** An agent reads a cargo twice. One that 0.6.0 has spooled is only checked for being empty.

**Test.** `TestDamagedFilesAreNotSent`.
