# A halted pool refused the operator's token that it had just given

**Found by** the tester of [the fix for revoked operators](halted-pool-serves-revoked-operator.md), which caused it.

**How it showed.** During a halt, an operator added another and revoked their own token. The new one was refused as revoked, so nobody could end the halt.

**Cause.** A lost receipt lists the tokens of its time, and so none that was made after the rollback.

**Fix.** A halted pool gives no operator a token, and lets none revoke their own. It says to end the halt first. Sparing such tokens was weighed, but the next leader would have to know which they are.

**Cost.** A hand-over waits for `new-epoch`, so the tester's script now stops at that refusal. A token that was made between the rollback and the halt is refused until then too, since a revoked operator may have made it.

**Test.** `TestAHaltedPoolRefusesAnOperatorWhomTheLostWritesRevoked`, in `internal/node`.
