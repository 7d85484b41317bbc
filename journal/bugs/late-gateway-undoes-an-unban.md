# A late gateway undid an unban

**Found by** a tester, a model.

**How it showed.** A restored pool repeated a ban, and the operator lifted it. A gateway that had been down since before the restore came back, and the pool banned the machine again.

**Cause.** A leader repeated every ban of a list that its history lacked. Tokens had [stamps](../token-stamps.md), and bans none.

**Fix.** Each ban and each lifting has a stamp too. A repeated ban keeps its own, and none is repeated over a later stamp.

**Cost.** About 45 bytes in the pool's record for each machine that has ever been banned. A ban that is lifted before the pool has version 6 of the rules [gets no stamp](lifted-ban-returns-in-mid-upgrade.md).

**Test.** `TestAListUndoesNoLaterPardonAndRepeatsALaterBan`, in `internal/pool/ledger`.
