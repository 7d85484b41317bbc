# The audit log hid a new token

The tester of the operator's tools found this. `account token`, by which an operator gains an analyst's access, logged the same line as setting the share to what it was.

**Cause.** The line was made from the new record alone.

**Fix.** From version 4 of the rules, the ledger compares the two tokens' hashes, and logs `gave account "NAME" a new token`.

**Cost.** None.

**Test.** `TestTheAuditLogShowsThatATokenWasReplaced` in `internal/api`.
