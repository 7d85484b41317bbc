# Damaged copy counts in a removal

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-removal-trusts-an-old-listing.md).

**How it shows.** A coordinator can be removed with the only sound copy of a file, if the others' copies are damaged and nobody has read them.

**Cause.** The coordinators that stay list their objects, and read them only if just one stays.

**A fix to try.** Have them read each object that would be left on a bare majority.

**Test.** `TestKnownBug_damaged_copy_counts_in_a_removal`, in `internal/objects`, is expected to fail.
