# Two small disks stall a job

**Found by** a tester, a model. Release 0.6.0 has it too. This bug is open.

**How it shows.** Three machines lend 5 GiB and two lend 2 MiB, for files of 256 KiB. Once a large one stops, the job stands, and gives no reason.

**Cause.** By reading: `hasRoomForCargo` starts nothing once held files pass a quarter of the disk, and gives no lease back. Each small machine holds answers that await the other's vote.

**A fix to try.** Give back a lease that has waited long for room.

**Test.** `scenarios/known-bug-two-small-disks-stall-a-job.py` is expected to fail.
