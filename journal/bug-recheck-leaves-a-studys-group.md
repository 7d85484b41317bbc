# Recheck leaves a study's group

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-checks-leave-a-studys-group.md).

**How it shows.** After a study is kept to a group, a catch or a ban still has its earlier sealed jobs run by any volunteer.

**Cause.** Only idle checks ask `OutsideItsGroup`. A recheck goes by the job's own group.

**A fix to try.** Have rechecks draw from the set's group.

**Test.** `scenarios/known-bug-recheck-leaves-a-studys-group.py` is expected to fail.
