# A repeat was refused once its source was gone

A tester, a model, found this. A submission was repeated with its key after its source had been unshared or deleted. It got 404, which says that no job was made.

**Cause.** The sources were looked up before the key.

**Fix** (`api/sources.go`). A submission whose key has a job takes that job's sources, and makes nothing new. Another contract is still refused.

**Cost.** None.

**Tests.** `TestAnEndedShareGivesNoNewWorkButAKeyStillFindsItsJob` fails without the fix, and the tester's script passes.
