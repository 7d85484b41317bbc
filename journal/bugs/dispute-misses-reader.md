# A deleted twin hid a dispute

The tester of the rules found this. Faulty machines sealed a job twice, and the second copy was deleted. A third job read the first one's export. When the first was disputed, the third stayed sound, and new jobs on that result were sealed.

**Cause.** A result hash was tied to the newest job that had it. A deleted job has no votes, so it is never rechecked.

**Fix.** A job rests on all the twins that its analyst knows, and on the one that the export's seal names, up to eight (`ledger/twins.go`). Those that can still be rechecked come first. A dispute of any twin refuses the job, unless a twin that was submitted after the dispute has the same result. Without that exception, "submit it again" could never get past a false dispute.

The client names the seal's job in the query, since an older leader refuses an unknown field of the body. The rise to version 4 of the rules ties stored jobs to their analysts' twins, and passes on the disputes that they missed.

**Cost.** A job also waits for the recheck of a twin that it did not read.

**Test.** `TestAResultIsTiedToTheTwinsThatItsReaderKnows` in `internal/pool/ledger`, and `TestAJobThatRestsOnAWrongResultFailsOnceThatIsDisputed` in `internal/api`. The transcript `twin-found-by-upgrade.txt` shows the migration.
