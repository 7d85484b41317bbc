# Subgrid misses narrow openings

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-thin-water-on-large-cells.md).

**How it shows.** With `hydraulics.subgrid`, a narrow opening can pass up to 1.8 times its true flow, and thin water is missed.

**Cause.** A large cell cannot show an opening that lies inside it.

**A fix to try.** Refuse a sub-grid whose first floods' losses differ from those on the terrain's own cells.

**Test.** `TestKnownBug_subgrid_misses_narrow_openings`, in `models/flood/hydro`, is expected to fail.
