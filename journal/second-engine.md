# A second engine checks the first

**The problem.** Nearly all of a real fleet runs one compiler. In the simulator, a miscompile that all machines share was sealed every time, and where a few machines had another engine, they were the ones caught ([the largest class](bug-largest-class-confirms-its-bug.md)).
No rule on votes can tell which side is right. But every agent carries a second compiler and an interpreter, so the pool can ask for knowledge from outside the vote. [engines.md](../docs/engines.md) has the rules that came of it.

## A run on an assigned engine is no vote

| Option | For | Against |
|---|---|---|
| Assign the other engine to one of a block's ordinary votes | A sampled block costs three more runs' time, and not four. | The block waits for the slow vote. A pool of three owners has nobody left to repeat a dissent, since a worker votes once. The draws for repeats are among those who claim an engine, which colluders can all do, and those votes would back an answer. |
| **Keep such runs in a list of their own** | The count of a quorum, its draws and its budget are untouched, so the odds of colluders are too. A worker that has voted can still take part. Only eight bytes of each hash are kept, and no value. | One more run for each sampled block. |

We weighed the first on paper only. The second gave the rule that made the rest simple: **a trial only takes votes away.** The interpreter's quorum does not settle the block or dispute the seal. It says which engine to distrust, and an ordinary quorum on a sound engine does the rest.

Three attacks shaped the steps, all found on paper.

- Two colluders seal a lie, and the sample shows it. If the interpreter's word alone made their engine faulty, they would be excused. So the losing side's engine must repeat its answer too, on newly drawn owners (`engine-no-excuse-for-pair.txt`).
- In mid-upgrade, six colluders could be the only agents that claim an interpreter, and hold every step. So no trial is held while under half of the fleet has one (`engine-old-fleet.txt`).
- A liar dissents on an engine that nobody else can run, or that cannot compile the kernel, and the job waits for ever. So the leader closes a step for which nobody is left, and only the interpreter's step can fail a job.

**To mend the sampled block is not enough.** The other 199 in 200 are as likely to be wrong. So a fault voids that engine's votes in the whole job. Our first plan stopped there, and the analyst's second try would have been disputed like the first. So the pool remembers the fault for the kernel, for 30 days.

## When the sample is run

| Before the seal | What the tests of pace said |
|---|---|
| One block in 200, if the job has twice that run's time to go | Three failed. On shards of 0.24 s the stretch rose from under 8 to 10.6, and on two others it passed its limit by 0.01 to 0.02. |
| One in 1,000, with eight times the time to go | A job's finished first shards stood still on one seed of 36, and on none without the sample. Most likely a run of four times a dear block held up the leases behind it. |
| The same, and at most a quarter of the leases' deadline | A leader that was short of time fell behind on two seeds of four. |
| **The same, not while the leader is short of time, and only in jobs of 10,000 shards or more** | All pass. |

The rest of the sample uses [the checks of idle machines](../docs/trust.md#after-sealing). A coin for each block would have fallen short of 1,000 shards half of the time, and far short with large blocks. So the sample is one secret window, about a block wide, in each of some equal stretches of the job.
