# A late miscompile stalls a seal

This bug is fixed. Releases 0.6.0 and 0.7.0 have it.

**Found by** a tester, a model.

**How it shows.** A pool of five or seven machines screens a `paired` job rightly. Their engine then begins to miscompile some shards, as after an update, and the analyst seals the job. Two or three sound machines are caught, and the job stands still, often with no reason in `status`.
Twelve machines end it. In the test it still waited after 100 minutes.

**Cause.** Old right votes and new wrong ones meet on a block, all from one engine. `Trial.isOrdinary`, in `quorum/engines.go`, takes that for a quarrel among machines, so no other engine is asked. Only a sealed job tries such a challenge.
The caught machines miscompile on probation too, and rest for ten minutes each time.

**Fix.** Under rules 7, a block that has been settled on the standing votes of two owners is defended as a seal is. If two other owners contradict it on one compiler, the other compiler is asked before anybody is caught (`restsOnAPair`, in `ledger/trial.go`). The five machines now blame the engine and accept the right answers, and none is caught.

| Option | Why not |
|---|---|
| Hold a trial once a contested block has nobody left to ask | By then three of the five are caught, and cannot take part in it. |
| Hold one for every quarrel | Any liar could buy runs on a slower engine. Now that takes two owners on one block, who could already claim another engine. |

**Test.** `TestAMiscompileThatBeginsBeforeTheSealIsTried`, in `internal/pool`.
