# An archived vouched job was not rechecked when its volunteers were banned

**Found by** the tester of [the archive](some-seals-are-not-checked.md), a model, before any release had it.

**How it showed.** A faulty vouched machine and two volunteers sealed a job wrong, and newer jobs pushed it into the archive. After both volunteers were banned, nothing ran again.

**Cause.** The archive of a vouched job kept only its vouched backers. But the second vote is the guard against a faulty vouched machine.

**Fix.** It keeps all backers.

**Cost.** A volunteer's catch now costs the vouched machines a run of its old blocks. It also [let volunteers dispute such a block](volunteers-dispute-an-archived-vouched-job.md), which is fixed.

**Test.** `archive-of-vouched-job.txt`.
