# A little job waited behind one that lacked room

A tester, a model, found this by reading the queue beside the manual, which says that a job that needs under 4 MiB never waits for room. It was never released.

**Cause.** Only the first job of a line asks for its working room, and it keeps its place until it has that. An analyst's little jobs stood in the same line, so they waited for as long as another analyst's large job ran.
The jobs behind the first had asked for nothing, so their `status` gave no reason, not even when the disks were full.

**Fix.** A line's kind must hold all that decides whether its jobs can run. It now says whether they need little room. It also has their faulty engines, which can leave a job without agents in the same way; that part has no test of its own.
A job in line shows the hindrance of the first, if that one has no room.

The variants of a sweep stay in one line whatever their sizes, since they share their room and must keep level.

**Test.** `TestAJobThatNeedsLittleRoomPassesThoseThatWaitForTheirs` fails without the fix. `TestAJobInLineBehindOneThatLacksRoomHasTheSameHindrance` covers the reason.
