# A study that spanned new keys exported, and never verified

**Found by** a tester of flood studies.

**How it showed.** A scenario was added after `replace-keys`. `export` succeeded, and `verify --pool-keys` said that another key had signed a job.

**Cause.** One key had to sign all jobs, whatever keys the checker trusted.

**Fix.** With `--pool-keys`, each job needs a key of the pool's in its time, and no more. That also holds for such exports of earlier releases, whose programs no longer judge keys. Without it one key must still sign all, since `verify` prints one, and `export` says when the file will need the list.

**Cost.** None.

**Test.** `TestAStudyAcrossNewKeysVerifiesIfEachIsVouchedFor`.
