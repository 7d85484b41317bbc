# Damaged copy counts in a removal

**Found by** a reviewer, a model, in reading [an earlier record](removal-trusts-an-old-listing.md).

**How it showed.** A coordinator could be removed with the only sound copy of a file, if the others' copies were damaged and nobody had read them.

**Cause.** The coordinators that stay listed their objects, and read them only if just one stayed.

**Fix.** Each reads its objects first, however many stay.

**Cost.** In a pool without a bucket, the removal of a coordinator that is up is refused until they have, if that takes over 3 s. A reading counts for an hour.

**Test.** `TestTheLastSoundCopyDoesNotLeaveThoughSeveralCoordinatorsStay`.
