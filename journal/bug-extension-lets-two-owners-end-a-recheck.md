# An extension or a reader lets two owners end a recheck for good

**Found by** the tester of the fixes to small pools and vouched votes, also in 0.4.0.

**How it showed.** Three machines with one fault sealed a job wrong, and one was banned. After `job extend`, `check-seal` said that it stands, with no doubt. Ten sound owners joined, and no shard ran again.

**Cause.** A sealed block may be closed by two owners while another job waits for it. That closing is stored, and holds after the wait has ended.

**Open.** No fix has been tried. Such a closing should release only the job that waits.

**Test.** `bugs/extension-lets-two-owners-end-a-recheck.py`, which is expected to fail.
