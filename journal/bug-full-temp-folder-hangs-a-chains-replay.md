# Full temp folder hangs a chain's replay

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** If the temporary folder is full, each step of a chain of jobs with large files multiplies the time of its replay.

**Cause.** `replay/remake.go` spill passes over every error, and past 8 GiB it stops for good and evicts nothing. It passes on a verdict, or a refusal that names the temporary folder, within four times the usual time. The control's folder has room.

**Test.** `scenarios/known-bug-full-temp-folder-hangs-a-chains-replay.py` is expected to fail.
