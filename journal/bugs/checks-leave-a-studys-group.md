# Idle machines went on running a study outside its new group

Found by a tester who had written neither part, on real processes, before they were released.

An analyst ran a study, saw that it should be confidential, set `pool.group` and ran it again. That cancelled its unfinished jobs, but the sealed ones were still owed third votes and a second engine's sample. Machines outside the group ran 106 more of their shards.

The leader now starts no check of a job that its set's group does not allow, and ends those under way. They go on if the set's group allows them again. The new run computes the same jobs within the group, and those get their own checks.

A recheck after a catch or a ban then still ran wherever the job itself did. Since 0.7.0 it keeps to the set's new group too, which `TestNoLeaseLeavesTheGroupOfItsJobOrItsSources` shows.

`TestChecksStayInTheGroupToWhichAStudyHasBeenKeptSince` covers it.
