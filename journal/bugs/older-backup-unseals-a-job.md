# An older backup unsealed a job

**Found by** a tester, a model.

**How it shows.** With three backups, of which the newest was damaged, a sealed job came back as screened.

**Cause.** A screened record passed for as late as a sealed one, since both have a result.

**Fix.** A sealed record comes first.

**Cost.** None.

**Test.** `TestALostJobKeepsTheSealThatAnySourceHas`, in `internal/pool`.
