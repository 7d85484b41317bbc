# One job within all limits drove every coordinator out of memory

**Found by** the tester `rules`, a model, on 0.4.0 (4), and by `history` (3).

**How it showed.** Ten `concat` outputs of 60 MiB, mostly zeros, took each leader in turn past 4 GiB, without end.

**Cause.** Only a value's compressed size had a bound. A job's root may be 4 GiB, and a keeper and the leader hold it about nine times.

**Fix.** A pool takes 256 MiB of `concat` outputs in one job. A keeper counts them as it adds, and reports an overflow at the piece that passes the limit, so the job fails with that cause once those shards are settled. A job that is stuck fails in the same way after the upgrade. A single block that no keeper could unpack counts as an abstention, as a time-out does. It is no vote, since an agent's proof does not cover the size.

The seal is now hashed from the encoded root, which saves two copies. The leader starts no more roots or trials while those under way may have 128 MiB.

Streaming the root would keep the old limits, but the root also goes through the log and into every answer of the API.

**Cost.** A job with more than 256 MiB of `concat` outputs, which 0.4.0 sealed if it had the memory, now fails on a pool. `run` and `replay` still take it, and one that is sealed still exports. Jobs with two or more `concat` outputs are sealed one at a time.

**Test.** `TestConcatsThatAreTooLargeTogetherOverflowBeforeTheRestIsRead`, `TestABlockThatNoKeeperCouldTakeFailsItsJobWithTheCause` and `TestJobsThatMayBeLargeAreSealedOneAtATime`.
