# The simulator spares some damage

This weakness of the tests is open. A reviewer, a model, found it in reading their history.

**How it shows.** The pool simulator leaves a store alone if the sound member is older than its log, and its demand that `recover` refuse was narrowed.

**A fix to try.** Strike those disks too, and check that a restore loses nothing.
