# Lost crates were found one by one

Fixed before any release had it.

**How it showed.** 45 crates were deleted from every disk of a running pool. A job that read them had done 113 of 200 shards after two minutes, and `status` gave no cause. With a restart of the coordinators, twice as many were back within half a minute. A bucket behaved alike.

**Cause.** A read found only the crate that it missed, and the shelf was listed only every ten minutes. So each crate got a mender of its own, one after another.

**Fix.** A read that misses an object which the inventory counts on has the shelf listed again. That takes at most a tenth of the time. It only strikes objects off: a whole survey was tried first, and kept one that a bucket lists but denies from ever counting as lost. A reader's `status` now says that its source's files are being made again.

**Test.** `TestOneReadThatMissesFindsAllThatIsLost`.
