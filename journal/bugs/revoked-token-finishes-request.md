# A revoked token finished its request

The tester who checked a record of requests found this. An operator's `POST /accounts` held its body back for a minute, during which its token was revoked. It then made a new operator.

**Cause.** The gate looked at a token once, as its request began. Uploads and downloads had the same fault, and so had a download of a job that was then unshared.

**Fix.** A command carries the hash of its actor's token, and the ledger refuses it if that is no longer the account's. The leader also lists the calls that are under way. After a command that can end rights, and before its answer, it ends those whose token, session or share has gone (`api/revocation.go`). They read and send nothing more. That part works under older rules too.

**Cost.** 34 more bytes in each command of an account, and one look at each open call after a change of an account or a job's settings. Bytes that are already in a socket's buffer still arrive.

**Test.** `TestARequestThatIsUnderWayChangesNothingOnceItsTokenIsVoid` and `TestADownloadEndsWithTheRightToIt` in `internal/api`.
