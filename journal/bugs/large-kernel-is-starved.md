# New kernels could keep a large one from ever being compiled

**Found by** a model that read the fix for kernels that wait behind an endless one. It was shown on the rule itself, and not on a pool.

**Cause.** A kernel makes way after 32 s of compiling whenever a new large one waits, and then starts again. While new ones kept coming, every try ended at the same place.

**Fix.** A kernel makes way only once it has got twice as far as in its last try.

**Cost.** A new large kernel may wait for longer behind an endless one that has made way before: 64 s, then 128 s, and then 256 s.

**Test.** `TestAKernelThatHasMadeWayGetsFurtherEachTime`.
