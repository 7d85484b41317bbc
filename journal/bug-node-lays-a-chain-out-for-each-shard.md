# Node lays a chain out for each shard

**Found by** a model, in reading what a fix had left. This bug is open.

**How it shows.** If the steps of a chain have over a million input files together, as 24 steps over one folder of 50,000 do, the replayer for Node builds every step's tree of files again for each shard. That does not change its verdict. The time has not been measured.

**Cause.** A step that is laid out has an object for each file, so the replayer keeps only a million of them. Each shard goes through all steps in turn, and so finds none kept.

**A fix to try.** Let steps that have the same folder share its tree.

**Test.** `TestKnownBug_node_lays_a_chain_out_for_each_shard`, in `replayer`, is expected to fail.
