# A reused gateway kept another pool's revocations

**Found by** a tester, a model. No release has it.

**How it showed.** A drill's hosts were used again under new keys. The gateway was restarted within a second of following the new leader, and from then on refused it.

**Cause.** Only `founded.v1` says whose notes a folder has. The gateway wrote the new keys there, and left the earlier pool's `revoked.v1` until a leader gave it a list. Its next start took that for a list under a key which the leader lacked.

**Fix.** A gateway or keeper that has found another pool's notes overwrites the list before it writes the keys.

**Cost.** None.

**Test.** `TestAListFromUnderOtherKeysNeverPassesForThisPools`, in `internal/peer`.
