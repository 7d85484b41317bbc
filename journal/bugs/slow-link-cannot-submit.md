# A long submission never got through a slow link

**Found by** a tester of clients and agents.

**How it showed.** At 256 kbit/s, a job with 56 KB of column names was refused five times in five, as "the pool is unavailable".

**Cause.** A request that carries no file must be answered in 2 s, and the pool said nothing while its body came.

**Fix.** The pool shows signs of life while it reads any JSON body.

**Cost.** None.

**Test.** `TestALongSubmissionGetsThroughASlowLink`, which failed without the fix. The tester's script passes.
