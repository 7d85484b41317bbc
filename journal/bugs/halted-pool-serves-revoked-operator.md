# A halted pool served an operator whose token was revoked

**Found by** the work on [rollbacks](rollback-undoes-revocation.md), as a lead. A test with real nodes then showed it.

**How it showed.** An operator's token was revoked, and the coordinator's host went back in time. The gateway's receipt halted the pool. But the revoked token could still end the halt with `new-epoch`.

**Cause.** A halted pool must serve operators, and a receipt said only that some change was lost.

**Fix.** A change's receipt now has a Bloom filter of the operators' tokens. The leader keeps those of the lost receipts that gateways and keepers show it, and refuses an operator who is missing from one. A gateway shows its receipt to each new leader first, so nothing needs storing. Revoking such tokens in the ledger was weighed, but a wrong receipt could then lock everyone out for good.

**Cost.** That receipt is 32 bytes longer. With 5 operators, about one revoked token in 30,000 passes the filter. If no operator's token is in both states, the halt ends only by the newer disks or a restore. After `new-epoch` the token works unless its revocation was repeated, as an analyst's does.

**Test.** `TestAHaltedPoolRefusesAnOperatorWhomTheLostWritesRevoked`, in `internal/node`.
