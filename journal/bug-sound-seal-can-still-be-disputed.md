# Sound seal can still be disputed

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-sound-seal-is-disputed.md).

**How it shows.** Wrong machines can get a right seal disputed, above all in a small pool, and nothing lifts a dispute.

**Cause.** Once every owner has been asked, an ordinary quorum makes a dispute, and the ledger keeps it for good.

**A fix to try.** Let vouched votes, or an operator's replay, lift a dispute.

**Test.** `TestKnownBug_sound_seal_can_still_be_disputed`, in `internal/pool`, is expected to fail.
