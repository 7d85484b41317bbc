# A replacement waited for the dead coordinator

**Found** by a tester, a model, on 0.4.0. Its script was lost, so the bug was reproduced from its description, on real processes of 0.4.0 and of this round's code.

**How it showed.** One object was on no living disk. `replace-coordinator` for the dead one never ended, and the new one never voted.

**Cause.** A learner votes once it has every object that is not lost, and an object counted as lost only once every peer had said so.

**Fix.** A learner does not ask silent peers once most voters have said that they lack an object. It was put on most voters, so the learner's disk is not what kept it safe. The new one then votes, and the removal is refused as usual until the operator gives `--accept-loss`. A voter still needs every answer, so `doctor` calls nothing lost that a stopped coordinator may have.

**Cost.** None.

**Test.** `TestAReplacementDoesNotWaitForTheDead`, in `internal/objects`.
