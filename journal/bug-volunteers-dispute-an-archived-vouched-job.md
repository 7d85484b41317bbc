# Volunteers can dispute an archived vouched job

**Found by** the work on [the archive's backers](bug-archive-forgets-volunteers-of-vouched-job.md), which caused it. It is open.

**How it shows.** A vouched job is archived, every vouched machine leaves, and one of its volunteer backers is banned. Three volunteers who are wrong alike then dispute it. Its hash stays right.

**Cause.** A recalled block has none of its old votes, so nothing shows that a vouched one still stands.

**Fix.** None has been tried. A recall could say whether a vouched backer's vote stands. The fix that caused this stays, since without it a wrong job was never rechecked.

**Test.** `TestKnownBug_volunteers_dispute_an_archived_vouched_job`.
