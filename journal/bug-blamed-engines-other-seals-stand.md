# Blamed engine's other seals stand

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](second-engine.md).

**How it shows.** When an engine is found to be faulty on a kernel, that kernel's other sealed jobs are not checked again.

**Cause.** `blameEngine` voids votes only in the job that showed the fault, and in jobs that are not yet sealed.

**A fix to try.** Put every sealed job of that kernel in doubt, and recheck it on a sound engine.

**Test.** `TestKnownBug_blamed_engines_other_seals_stand`, in `internal/pool`, is expected to fail.
