# Audit misses paired forgeries

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-audit-misses-a-large-forgery.md).

**How it shows.** `audit` can miss two forgeries of like size in one column of an output.

**Cause.** A subtree is sure of a place in the sample only if it lies four times as far from the median as all others.

**A fix to try.** Recompute each column's few furthest subtrees.

**Test.** `TestKnownBug_audit_misses_paired_forgeries`, in `replay`, is expected to fail.
