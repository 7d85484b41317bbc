# Volunteers dispute a vouched job while its vouched machine is paused

**Found by** the tester of the fixes to small pools and vouched votes, as the rest of [volunteers-dispute-a-vouched-job](bug-volunteers-dispute-a-vouched-job.md).

**How it showed.** The old vouched machine was banned while its successor was paused for 30 s. Three volunteers who were wrong alike got a sound job disputed for good.

**Cause.** A vouched machine counts as gone 10 s after it last offered a slot.

**Open.** No fix has been tried. The recheck should wait while any vouched worker is remembered.

**Test.** `bugs/paused-vouched-machine-lets-volunteers-dispute.py`, which is expected to fail.
