# Rechecks that wait stop the search of all archives

**Found by** the tester of [the archive](bug-some-seals-are-not-checked.md). It is open. 0.4.0 rechecked no old job at all.

**How it showed.** The only vouched machine was banned, so the rechecks of 760 archived vouched jobs waited. Three faulty machines were then banned.
An ordinary archived job that they had sealed wrong got no run, `check-seal` said that it stands, and `doctor` saw nothing. A new vouched machine ended the wait, and the job was disputed within 5 s.

**Cause.** `hasRoomToRecall` counts recalled jobs that nobody can recheck, and the search does not pass a job for which there is no room.

**Fix.** None has been tried. The search must pass over such a job and come back to it, with room counted for each kind of machine that a recheck needs. `check-seal` and `doctor` should show a search that is behind.

**Test.** `TestKnownBug_waiting_rechecks_stop_archive_search`.
