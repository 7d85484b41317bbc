# A screened study's jobs share no dispute: open

**Found by** a tester who read the code.

**How it shows.** A study is run at `screening`, and each job is then sealed. The years job rests on nothing, so a dispute of the floods that it read does not mark it, and its own status and export look sound. The test shows the missing link on a mock pool. No dispute was staged on a real one.

**Cause.** `rests_on` names result hashes, and a screened job has none. The pool fixes a job's sources when it is submitted, and the next run finds the same job by its key.

**What still holds.** `flood run` stops at a dispute of any of the study's jobs. If sealing changes the floods, the next run makes a new years job. A run at standard assurance makes new jobs, which have their sources.

**Why it is open.** There was no time for a sound fix, and no code was tried. To submit the later jobs again would compute them twice, and leave the first ones sealed without sources. The ledger must let a job rest on a screened one, hold its seal until that is sealed, and fail it if sealing changes the outputs.

**Test.** `TestKnownBug_screened_study_shares_no_dispute` in `models/flood`.
