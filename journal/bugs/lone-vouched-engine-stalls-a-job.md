# A job stalled if only its vouched machine had the faulty engine

**Found by** a model, as a lead. We showed it by playing 56 small pools through the dispatcher, and not on real processes.

**How it showed.** The one vouched machine ran wasmtime, which miscompiled, and all others had only wazero. A vouched job then waited for good, and `status` gave no reason. A `strict` job among three owners waited too, and blamed the machine.

**Cause.** The trial refuted that machine's vote. But no other owner could repeat it, so the engine was not blamed, and the vote was only voided. The block needed a vote of that machine, which was not asked again, or was asked on the same engine.

**Fix** (`ledger/trial.go`). From version 6 of the rules, if a vouched machine gave the right answer in the trial, that run takes the place of its vote. This holds only before the seal.

**Cost.** The engine stays in use, so each block that it spoils has a trial of its own. A vouched agent that is too old to be assigned an engine still holds a `strict` job up, and `status` says to ban it.

**Test.** `engine-of-the-vouched-alone.txt`, in `internal/pool/testdata`.
