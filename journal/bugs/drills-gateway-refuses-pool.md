# A gateway that had served a drill refused a pool that was once restored

**Found by** the tester of [the fix for drills](emptied-coordinator-joins-drill.md), which caused it.

**How it showed.** A spare gateway served a drill, and got its own settings back. It then refused the pool as a copy that left out the drill's coordinator.

**Cause.** `founded.v1` says whose it is, but the addresses beside it counted for any pool.

**Fix.** They are ignored if that file is another pool's, or a drill's.

**Cost.** None.

**Test.** `TestNotedAddressesCountOnlyForTheSamePoolAndUnlessTheSettingsNameOthers`, in `internal/peer`, and the tester's script.
