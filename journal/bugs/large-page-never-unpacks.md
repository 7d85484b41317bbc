# A page that could not be unpacked was run again for ever

**Found by** the tester `review`, a model, on 0.4.0 (4).

**How it showed.** A job of sixteen `concat` outputs of 33 MiB had 192 runs of its 16 shards, and the log kept saying that a value was lost.

**Cause.** The pool packed a page of over 512 MiB, which its own decoder refuses. That counted as a loss.

**Fix.** No such page is made, since [a pool's limit on `concat` outputs](many-concats-sink-coordinators.md) keeps every value under 448 MiB. The job fails with that cause. One that 0.4.0 stored is run once more, and then fails.

**Cost.** As for that limit.

**Test.** `TestConcatsThatAreTooLargeTogetherOverflowBeforeTheRestIsRead`.
