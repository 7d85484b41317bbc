# A rejoin over a slow link never ended

**Found** by an earlier tester, as a lead, and reproduced with real processes behind `tc`'s token bucket.

**How it showed.** An emptied coordinator had fetched 15 of 105 MiB after 200 s at 5 Mbit/s. At 20 Mbit/s, 186 MiB took about 150 s.

**Cause.** Each copy of an object had 10 s, and a second for each MiB. Eight shared the link, ran out of time together, and started again.

**Fix.** A fetch from a peer is given up only after 10 s without 32 KiB. Reads that somebody waits for keep their limit. The same rejoins then took about 200 s and 90 s, in one run each.

**Cost.** A peer that crawls can slow a rejoin, where another would have been asked.

**Test.** `TestAFetchGoesOnForAsLongAsItMoves`, in `internal/objects`.
