# Sound engine is blamed

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](second-engine.md).

**How it shows.** Three conspirators can get a sound engine distrusted for 30 days, so that a kernel's jobs run about four times slower or get no check on a second engine.

**Cause.** A wrong answer that newly drawn owners repeat is put down to the engine, and no later run clears it.

**A fix to try.** Ask for more repeats in a large pool, and let a vouched machine's run clear the blame.

**Test.** `TestKnownBug_sound_engine_is_blamed`, in `internal/pool`, is expected to fail.
