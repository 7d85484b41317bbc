# A blamed engine's votes still sealed a job that had been idle

Found by a tester who had written neither part, on real processes, before they were released.

The whole fleet shared a miscompile. A paired job ended as screened. Another job of that kernel was then disputed, and `doctor` named the engine. When the paired job was asked to seal, it got its third votes on the same engine, and was sealed with a wrong hash. Only its own sample could have disputed that later. A failed job that was stopped went the same way.

A trial's verdict reached the kernel's running jobs and its new ones. A job that had ended and could run again was neither. The verdict now reaches every job that still has its votes and no seal, as a catch does. One whose votes were dropped starts anew when it is sealed, and takes the known faults as a new job does.

Looking the faults up when a job starts again would also work, but the pool forgets them after 30 days, and a screened job may wait longer.

`TestAJobThatRunsAgainTakesNoVotesFromAnEngineThatWasBlamedMeanwhile` covers it.
