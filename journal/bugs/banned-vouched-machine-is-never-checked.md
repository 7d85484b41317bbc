# A banned vouched machine's jobs were never checked

**Found by** a tester of the core, a model.

**How it showed.** The only vouched machine and two volunteers sealed a `vouched = true` job wrong, and were banned. Twenty sound owners ran each shard once, and no dispute came.

**Cause.** No volunteer is drawn for a block that lacks only a vouched vote. That held in a recheck too, so the three owners that a dispute takes were never asked.

**Fix.** If a sealed block's vouched vote is void and no vouched machine is there, three owners are heard, or up to nine if they disagree.

**Cost.** Those runs. Volunteers who agree with the seal do not end the recheck, which waits for a vouched machine.

**Tests.** `TestVolunteersRecheckAVouchedJobOnceItsMachineIsBanned`, and `scenarios/banned-vouched-machine-is-never-checked.py` on real processes.
