# Volunteers got a sound vouched job disputed

**Found by** a tester of the core, a model. 0.4.0 has the bug too.

**How it showed.** A job with `vouched = true` was sealed rightly. Its volunteers then went wrong alike, and one was banned. Three others gave one wrong answer in the recheck, and the job was disputed for good.

**Cause.** The count for a dispute left out all votes for the sealed answer, the vouched ones too.

**Fix.** If the sealed answer has more standing vouched votes than the other, volunteers cannot dispute a vouched job. Asking for 32 owners in any other job [hid a wrong seal](unvouched-machine-blocks-a-dispute.md), and was undone.
If a vouched job's vouched vote is void, a dispute needs another while a vouched machine is at hand.

**Cost.** A faulty vouched machine's seal is disputed only by another vouched machine, or once it is banned or caught.

**Tests.** `dispute-vouched.txt`, and `scenarios/volunteers-dispute-a-vouched-job.py` on real processes.
