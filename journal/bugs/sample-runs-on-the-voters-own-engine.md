# A block was checked on the engine that its voters had run

**Found by** a tester, a model. Laptops on wazero ran the last 47% of a job, with a miscompile. The sample ran on wazero too, and `status` called every shard confirmed.

**Cause.** One second engine was chosen for the whole job, against the one that most votes had run.

**Fix.** A block whose backers all ran that engine is checked on the other. From version 6 of the rules on, an archive notes this for each block. An older archive does not say, so what is left of its sample runs as before.

**Cost.** One byte for each archived block.

**Test.** The transcript `engine-sample-in-mixed-fleet`.
