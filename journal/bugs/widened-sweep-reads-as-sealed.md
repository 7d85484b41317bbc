# A widened sweep read as sealed

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it shows.** A sweep is submitted again with one more value, and a failed variant is deleted. It is then `sealed`.

**Cause.** It kept its first number of places, so the new job made up for the missing one.

**Fix.** A job beyond a set's places adds to them. Opening the sweep again does not, since its jobs may all be refused.

**Cost.** None.

**Test.** `TestAJobBeyondASweepsPlacesMakesUpForNoOther`, in `internal/pool`.
