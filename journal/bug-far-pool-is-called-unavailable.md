# Far pool is called unavailable

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-half-second-link-fails-every-command.md).

**How it shows.** Over a round trip of more than about 650 ms, commands other than `wait` can call a sound pool unavailable.

**Cause.** A command has five seconds in all, and opening a tunnel takes several round trips.

**A fix to try.** Scale its patience by the measured round trip.

**Test.** `TestKnownBug_far_pool_is_called_unavailable`, in `client`, is expected to fail.
