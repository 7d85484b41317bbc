# A failed restore left its objects, and the next one had no room

**Found by** a tester of the operator's tools, after earlier work had named it as a lead.

**How it showed.** The newest backup was damaged near its end, and was refused. An older, sound one then failed on the same disk, which was full.

**Cause.** An unfinished restore's log and store were cleared, but not `objects/`.

**Fix.** That goes too, also after a restore that was killed. So that no last copy can go with it, a restore does not begin in a folder that has objects already. Deleting only what the failed process had written was tried first, but left those of a killed one.

**Cost.** Objects that it put in a bucket stay.

**Test.** `TestAFailedRestoreLeavesNoObjects`, in `internal/node`, and the tester's script.
