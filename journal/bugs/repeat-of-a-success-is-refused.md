# The repeat of a change that had been made was refused

**Found by** a tester of the core, a model, on this release's code.

**How it showed.** With the same `Tidepool-Request`, the repeat of a deletion got 404. That of a report or a submission got 507 if the first try had used up the quota, and so the script never learnt its job's id.

**Cause.** A request is checked before the ledger is asked whether it knows it. The refusal's text said that an earlier try had taken effect, but its status stayed.

**Fix.** Such a repeat gets 200, with the job as it is now, or with `{}` for a deletion. Only one whose job has since gone keeps the refusal.

**Cost.** None.

**Test.** `TestARepeatSucceedsThoughItsFirstTryHasTakenAwayWhatItNeeds`.
