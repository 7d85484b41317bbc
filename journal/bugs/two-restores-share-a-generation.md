# Two restores share a generation

This bug is open. The fixes below were weighed, and none was built.

**Found by** a reviewer, a model, in reading [an earlier record](../timeline.md).

**How it shows.** If no running node remembers the first of two restores, a gateway that saw the first refuses the second until an operator steps in.

**Cause.** A restore takes the next generation after the last that any node tells it of, so both can get the same.

**Why it stays.** The gateway has seen one restore, and meets another of the same backup. That may be a later one, or an earlier one whose host has come back. Without a clock it hears the same in both cases, and following the earlier one would lose confirmed work.

| Option | Why not |
|---|---|
| Order them by their dates | A wrong clock would turn a refusal into a silent loss. |
| Compare [the restores that each has gone through](given-up-restore-is-never-halted.md) | That orders a restore and its source, but not two restores of one backup. Those now both halt if their coordinators meet. |
| Note the generation beside the operator's config | `recover` runs on the coordinator's host, which does not have that config. |
| Have `recover` wait for every gateway, unless `--lost` names it | A restore that follows the last release's manual would be refused while any gateway is down. |

**Test.** `scenarios/known-bug-two-restores-share-a-generation.py` is expected to fail.
