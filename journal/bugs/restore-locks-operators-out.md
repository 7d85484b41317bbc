# A restore could lock every operator out

**Found by** a tester of 0.4.0, as a lead.

**How it showed.** By reading: operators replace their tokens, and keep only the new ones. A restore of an earlier backup knows only the old ones, and every way to make a token needs one.

**Cause.** Tokens are in the ledger, which a restore takes back.

**Fix.** `restore --add-operator` adds an account and prints its token. Whoever can run it holds the pool's keys already. The old tokens still come back, as the manual promises, until that operator revokes them.
Having gateways carry the later tokens over was weighed. But a restore is also how an operator gets a pool back from a thief who has replaced them all.

**Cost.** None.

**Test.** `TestAnOperatorWithoutATokenOfTheBackupGetsBackIn`, in `internal/node`.
