# Tests of real pools need a quiet machine

This weakness of the tests is open. A reviewer, a model, found it in reading their history.

**How it shows.** They fail if a server takes over 3.6 s to answer.

**A fix to try.** Have a leader show life while a sync is slow. One whole run of `.ci/run` has since passed at a load of about 150 on 32 cores.
