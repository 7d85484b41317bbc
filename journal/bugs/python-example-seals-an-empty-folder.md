# The API took an empty folder

A tester, a model, found this in 0.6.0. With a drive that was not mounted, `submit.py` sealed a loss of 0.

**Cause.** Only the Go client refused a folder with no file.

**Fix.** The API refuses it too. Stored contracts with such a folder still decode and replay.

**Test.** `TestARequestThatCouldBeMisreadIsRefused`.
