# A new miscompile in a mender disputed a right seal for good

**Found by** a tester, a model. Lost files were made again on an engine that had begun to miscompile. The outputs differed, so the job and all that rested on it were disputed.

**Cause.** A mender's ordinary quorum was enough. No run on the other compiler came first, as it does before any other dispute.

**Fix** (`ledger/mending.go`). From version 6 of the rules, two newly drawn owners first run the differing blocks on the other compiler. If they give another answer, a trial follows, and the mender goes on without the faulty engine or votes.

**Cost.** A true dispute waits for those runs. If the job is archived, nothing says which pages differ, so all that the mender has run are tried.

**Test.** `TestTheOtherCompilerIsAskedBeforeAMenderDisputesASeal`.
