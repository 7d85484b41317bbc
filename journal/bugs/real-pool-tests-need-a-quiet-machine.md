# Tests of real pools need a quiet machine

This weakness of the tests is open. A reviewer, a model, found it in reading their history.

**How it shows.** They fail if a server takes over 3.6 s to answer, since a command must refuse within five.

**What was done.** One test failed after a stall of only 2 s, by [a fault of the client](long-submission-gets-one-try.md) that is mended. One whole run of `.ci/run` has passed at a load of about 150 on 32 cores.

**A fix that was not tried.** A leader could show life while a sync is slow. A command would then wait for a hung disk, in place of refusing in time.
