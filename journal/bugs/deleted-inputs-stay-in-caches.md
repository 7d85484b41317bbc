# Deleted inputs stay in caches

Part of this bug is open.

**Found by** a reviewer, a model, in reading the manual.

**How it shows.** Deleting a job does not take its inputs out of the caches of gateways, offices and agents.

**Cause.** Nobody tells them of a deletion, and a cache drops a file only to make room.

**Fix.** Each cache notes, on disk, one job for each file. With each heartbeat an agent names eight of those jobs, drawn at random. Every two seconds a gateway asks the leader about 32 that its agents have named, and 16 of its own. Both drop the files of a job that the ledger has buried or does not know, and an agent drops the kernel's code too.

**What was weighed.**

| Design | Why not |
|---|---|
| The leader announces each deletion | A machine that was off would never hear of it. |
| Caches ask by a file's hash | A volunteer could confirm a guess at another group's file. |
| Files expire after a day | Each day's first job would download its terrain again. |

**Cost.** A cached file takes a second, empty one. The leader looks up at most 24 jobs a second for each gateway. An agent with the files of 1,000 jobs needs 20 minutes on average to come to a given one. A file is fetched again if the last job that used it was deleted.

**What the fix broke.** A tester, a model, ran and deleted one job twice, and its third run stalled. An agent gives up a job whose inputs it has downloaded twice, and counted those that a deletion had dropped. It now takes the dropped bytes off every job's count. `TestAThriftyMachineFetchesAgainWhatDeletionsHaveDropped` shows that.

**What stays.** An office's cache is any HTTP proxy, and HTTP has no way to recall a file. It holds only ciphertext, whose key the group's machines know. Files that earlier releases fetched have no note until a job uses them, so the changelog says to empty those caches.

**Why no design removes it.** A gateway could give each file a short life, and answer a later request with an empty file that replaces it. That needs an agent of that office to ask again, and a cache that is up and obeys. It would also have a cache fetch live inputs again. Dropping the key does not help, since whoever has it could have kept the plain input.

**Tests.** `TestCachesDropADeletedJobsInputAndNoOther`, in `internal/launch`, and `TestEachFileHasOneOfItsJobsThroughRestarts`. `scenarios/known-bug-deleted-inputs-stay-in-caches.py` needs gateways and agents to drop the input, and is expected to fail on the office's cache.
