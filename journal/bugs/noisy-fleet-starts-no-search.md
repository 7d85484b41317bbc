# Noisy fleet starts no search

**Found by** a reviewer, a model, in reading [an earlier record](two-faulty-machines-agree.md).

**How it showed.** While many machines give wrong answers now and then, the pool does not look for others that share one machine's bug.

**Cause.** On a noisy fleet a lone wrong answer counts as a slip, and only a catch starts a fault search.

**Fix** (`dispatch/slips.go`). A worker that has slipped runs the block again, and the same answer starts a search. To search after every slip would spend the funds on passing faults.

**Cost.** One more run for each slip, which the seal waits for. At first [a change of leader ended these searches](fail-over-ends-a-slips-search.md).

**Test.** `TestASlipThatRepeatsStartsASearch`.
