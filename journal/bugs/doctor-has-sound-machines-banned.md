# `doctor` had the operator replay the wrong job

**Found by** a tester, a model. No release had it. A wrong job was deleted, and its right reader shared the dispute. `doctor` said to ban the dissenters if a replay gives "its" sealed hash, which the reader's does.

**Cause.** It took the dissenters from the contradicted job, and named only the reader.

**Fix** (`api/objections.go`). It names the job to replay.

**Test.** `TestDoctorAsksForAReplayOfTheJobThatWasContradicted`.
