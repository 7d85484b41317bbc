# A second ban was not repeated

**Found by** a tester, a model.

**How it showed.** While a gateway was off, a ban was lifted, a backup taken, and the machine banned again. That gateway came back, and later was the only one to survive. The restored pool let the machine in.

**Cause.** The lists of both bans had the same digest, so the gateway kept the first. That one lay in the backup's past, and was taken for lifted.

**Fix.** [Bans have stamps](late-gateway-undoes-an-unban.md), so the two lists differ.

**Cost.** None beyond that of the stamps.

**Test.** `TestAListUndoesNoLaterPardonAndRepeatsALaterBan`, in `internal/pool/ledger`.
