# Record saves nothing on one class

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](../pairs-only-where-they-pay.md).

**How it shows.** If over 70% of the fleet is of one class of machine, every sealed shard takes three runs, however good the machines' records.

**Cause.** Two votes are enough only if they come from two classes, and such a fleet has too few of those pairs.

**A fix to try.** Count a vote on the second engine as another class.

**Test.** `TestKnownBug_record_saves_nothing_on_one_class`, in `internal/lab/fleetsim`, is expected to fail.
