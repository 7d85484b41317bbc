# One analyst could fill the spool

**Found by** a tester, a model, as a lead. It was shown in a unit test only.

**How it showed.** One analyst's slow downloads could take all the room for [spools](slow-readers-block-large-outputs.md). Another's slow download then kept its share of the leader's memory, and a third analyst's large reads waited.

**Cause.** That room went to whoever came first.

**Fix.** An analyst may take no more than stays free.

**Cost.** An analyst who is alone gets half of the room. Past that, their download goes on from memory, of which they may hold only half too.

**Test.** `TestOneAnalystLeavesTheOthersRoomToSpool`, in `internal/api`.
