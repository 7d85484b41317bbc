# A second engine checks the first

**The problem.** Nearly all of a real fleet runs one compiler. In the simulator, a miscompile that all machines share was sealed every time, and where a few machines had another engine, they were the ones caught ([the largest class](bugs/largest-class-confirms-its-bug.md)).
No rule on votes can tell which side is right. But every agent carries a second compiler and an interpreter, so the pool can ask for knowledge from outside the vote. [engines.md](../docs/engines.md) and [the last section](#the-rules-in-detail) have the rules that came of it.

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

A fourth was found in the simulator. The interpreter first came straight after the dissent was repeated, and the leading answer's engine was asked last. But a gambler and one friend who claim wazero as their own get that far, and each interpreted run takes 200 shard times.
With such colluders at 5%, 6 jobs of 400 outlasted the simulator's patience. Now both engines are asked first, which costs a real miscompile nothing, and none does.

**To mend the sampled block is not enough.** The other 199 in 200 are as likely to be wrong. So a fault voids that engine's votes in the whole job. Our first plan stopped there, and the analyst's second try would have been disputed like the first. So the pool remembers the fault for the kernel, for 30 days.

## When the sample is run

| Before the seal | What the tests of pace said |
|---|---|
| One block in 200, if the job has twice that run's time to go | Three failed. On shards of 0.24 s the stretch rose from under 8 to 10.6, and on two others it passed its limit by 0.01 to 0.02. |
| One in 1,000, with eight times the time to go | A job's finished first shards stood still on one seed of 36, and on none without the sample. Most likely a run of four times a dear block held up the leases behind it. |
| The same, and at most a quarter of the leases' deadline | A leader that was short of time fell behind on two seeds of four. |
| **The same, not while the leader is short of time, and only in jobs of 10,000 shards or more** | All pass. |

The rest of the sample uses [the checks of idle machines](../docs/trust.md#after-sealing). A coin for each block would have fallen short of 1,000 shards half of the time, and far short with large blocks. So the sample is one secret window, about a block wide, in each of some equal stretches of the job.

## What it finds

`tidelab sim trust KIND`, on one class of machine unless the flags say otherwise:

| Trial | Jobs | What came of it |
|---|---|---|
| `miscompile --agents 200 --shards 1000 --bad-shards 1` | 100 | All were sealed wrong, and all disputed. Nobody was caught. |
| The same with 25 bad shards in 5,000 | 40 | All were disputed. |
| The same with one bad shard in 5,000 | 40 | **31 wrong seals stayed**, as a sample of a fifth must leave. |
| `blamer --agents 500 --shards 1000 --share 0.02`, and with `--liars-without-cgo` | 100 each | Every liar who lied was caught, and no engine was blamed. |
| The same with a tenth of the fleet | 100 | No seal was wrong, but 2 jobs blamed wazero. |

Real agents were built with one shift of a kernel miscompiled, and ran 300 shards.

| Agents | What came of it |
|---|---|
| Four with the fault in wasmtime | The seal was wrong, and disputed 1.5 s later. The same job then sealed rightly. |
| Three of those, and a sound one without cgo | The first seal was right, at 4.5 runs a shard. |
| Three with the fault in wazero, and one of 0.5.0 | The seal stood, and `doctor` named wazero 1.6 s later. |
| Two without cgo and one with, all with that fault, and two of 0.5.0 | The first seal was right, at 4.6 runs a shard. |

No agent was caught in any of these.

## What colluders gain

`plotter --agents 400 --shards 700 --share 0.05 --jobs 400 --seed 1001`, which is 25 times their usual share. With `--older 1` no engine is assigned.

| Colluders claim | Engines assigned | Wrong seals | Of those, left undisputed | Jobs that blamed an engine |
|---|---|---|---|---|
| wasmtime | no | 27 | 27 | 0 |
| wasmtime | yes | 27 | 2 | 0 |
| wazero | no | 0 | 0 | 0 |
| wazero | yes | 0 | 0 | 11 |

They win no more seals. On a small job they lose most of those that they win, since the sample is one more run of every block.

They do gain one thing. A liar whose two repeats are both friends is excused, and a sound engine is distrusted for that kernel for 30 days. That takes two friends, as a win by three votes does, so at their usual share it is about 600 times as rare as above.
If the engine is wazero, the kernel then has no sample, and `doctor` warns. Three repeats would make it rarer, but a pool of three owners could not give them.

## What it costs

| | Without | With |
|---|---|---|
| Mean stretch of `sim stretch quick --seeds 12`, cold and warm, with no sample before the seal and with it | 3.210 and 3.189 | 3.199 and 3.211 |
| Runs on wazero for 100,000 shards on 300 agents, before and after the seal | 0 | 33 to 41, and about 1,950 |
| CPU of three real agents for `examples/pi`, up to the seal and after it | 62 s and 0 | 63 s and 35 s |
| An agent's private memory then, at its peak and when loaded | 89 and 35 MiB | 127 and 74 MiB |
| CPU of an agent's start, which tests two more engines | 0.17 s | 0.53 s |

The real agents are single runs on a busy machine, against release 0.5.0. To compile the flood kernel and run one short shard took 4.8 s of CPU on wasmtime, 4.0 s on wazero and 2.4 s on the interpreter. One flood took 40 s on the interpreter.

## The rules in detail

These are the details behind [the manual](../docs/engines.md#when-two-engines-disagree), as of release 0.8.0.

Whole blocks are run, so the sample can come to twice its stated size. If all voters of a block ran one compiler, it is checked on the other. A job of 10,000 shards or more has up to one block in 1,000 checked while it runs. A block no longer counts as confirmed if the machine that ran it is caught or banned. Unless that run was before the seal, it is then run again.

A *trial* begins when an answer is contradicted on an engine that none of its voters ran. The dissent may come from the sample, or from an ordinary vote. The block is not settled meanwhile, and a sealed job is in doubt.

1. Newly drawn owners run the block on the dissenter's engine. If two give the leading answer, the dissenter is outvoted and caught, like any liar.
2. If two give another answer, or no other owner has that engine, the leading answer's engine is asked in the same way. If it sides with the dissenter, those who gave the leading answer were wrong by themselves, and are caught.
3. If the engines still differ, a whole new quorum runs the block on wazero's interpreter. That compiles nothing, and takes about 200 times as long as wasmtime. An engine is *faulty* if five newly drawn owners contradict the interpreter on it before five agree, or most do in a smaller pool. Its voters are then excused.

An engine can also begin to miscompile later. So before votes on one compiler can dispute a seal, or overturn what two owners have screened, two owners must repeat their answer on the other. If five owners give the sealed answer first, or all who can be asked, a trial follows. The other compiler is also asked if lost files come out otherwise when they are made again.

A shard's `timeout` is 16 times as long on an assigned wazero, and 2,000 times on the interpreter. In a small pool, owners who have voted take part in the trial too. The runs of a trial never count as another class of machine.

After a fault, the faulty engine's machines vote again on another engine, and each block takes three votes. Machines that the engine has outvoted in the job are cleared. Rechecks of the kernel's other jobs take no more votes from it. If wazero is faulty, a machine without wasmtime runs the interpreter. An agent of 0.5.0, or one behind a gateway of 0.5.0, gets no work of a kernel that its engine is faulty on.
