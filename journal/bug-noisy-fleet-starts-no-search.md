# Noisy fleet starts no search

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-two-faulty-machines-agree.md).

**How it shows.** While many machines give wrong answers now and then, the pool does not look for others that share one machine's bug.

**Cause.** On a noisy fleet a lone wrong answer counts as a slip, and only a catch starts a fault search.

**A fix to try.** Start a search when two owners give the same wrong hash.

**Test.** `TestKnownBug_noisy_fleet_starts_no_search`, in `internal/pool`, is expected to fail.
