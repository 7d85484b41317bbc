# An update that quit with status 0 ended the agent for good

**Found by** a tester of the pool's edges.

**How it showed.** A signed release passed its self-test, and exited with 0 as an agent. The launcher then exited too, at every start, and never went back.

**Cause.** The launcher took any clean exit of its child for a wanted stop.

**Fix.** A stop is wanted only if the launcher was told to stop, the machine has left, or the file `stop` is there. Any other exit counts as a crash. On Windows, `uninstall` used to delete `stop` as soon as the lock was free, which could be before the launcher had looked, so the file now stays until the next start.

**Cost.** A signal to the child alone now restarts it. The fix is in the launcher, so only a program that is installed anew has it.

**Test.** `TestAFleetTakesOnlyASoundUpdateAndWorksThroughout` publishes such a release.
