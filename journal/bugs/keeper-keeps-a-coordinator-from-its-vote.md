# Keepers kept a coordinator from its vote

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it shows.** With added keepers, a coordinator whose disk was replaced got no vote for as long as jobs kept files. The pool stopped if another went down.

**Cause.** A learner refused the keepers' objects, and gets its vote only at a moment when it lacks none.

**Fix.** It takes them, once the leader has confirmed the keeper. It still gives a keeper nothing. The tester's pool then had its third vote after 1 s, where it had none after 40.

**Cost.** None.

**Test.** `TestALearnerTakesAKeepersObjectsButGivesItNone`, in `internal/node`.
