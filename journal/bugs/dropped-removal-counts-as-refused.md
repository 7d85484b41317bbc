# A removal whose caller hung up could not be repeated

**Found** as a lead in the code by earlier work, and reproduced on a pool of three.

**How it showed.** `DELETE /coordinators/NAME` lost its connection while the leader waited for objects to be stored. A repeat with the same id got 409: "an earlier try of this request was refused". And a repeat of a removal that had succeeded got `{}`, where the first try got the pool.

**Cause.** The wait took the end of its context for its own time-out, which is a refusal, and refusals are remembered. A repeat that found nothing to delete was answered alike for every path.

**Fix.** A caller's leaving is no refusal. A repeated removal is answered with the pool.

Draining the leader was suspected too, since it gives 502 first. It does so with or without an id, in eight tries of eight: a gateway ends the requests of a leader that steps down. The repeat succeeds, so the API's manual now says that, and the code stays.

**Cost.** None.

**Test.** `TestARemovalWhoseCallerHangsUpIsNotTakenForRefused` and `TestARepeatedRemovalIsAnsweredWithThePool`, in `internal/node`.
