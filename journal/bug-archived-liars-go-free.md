# An archived liar's friends go free

This bug is open, and no fix has been tried.

**Found by** a tester, a model, in reading `ledger/recall.go`.

**How it shows.** A ban has an archived block rechecked, and the job is disputed. The others who gave the wrong answer are not caught, so their other blocks are not rechecked.

**Cause.** A recall brings a block back without its backers. Only a check's dissent carries them.

**A fix to try.** Have the recall carry them too, as votes that can be judged but settle nothing.

**Test.** `TestKnownBug_archived_liars_go_free`, in `internal/pool`, is expected to fail.
