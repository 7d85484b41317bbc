# The promises of 0.8.0, checked by a second checker

## The problem

Much of this release had been tried on real processes only by its authors. So a tester who wrote none of it listed what the brief and the manual promise, and checked a record of clients' calls against that list.

The checker is kept outside the repository. It gives each node a network and a disk of its own, and computes each expected hash and kept file from [the specification](../docs/spec.md). Only the admitted kernels' hashes, and a flood study's local run, come from the product. It caught all of 16 records that were spoilt on purpose.

## The promises

| Rules | The promise | How it was checked |
|---|---|---|
| B1, K11 | A sealed hash equals its replay's. | Every sealed hash against the specification, and about a third of the exports by `tidepool replay` |
| B2, O4 | An accepted job survives any minority, and a restore has all that was confirmed before its backup. | Every read, and lists at the end and after a restore |
| B3 | Each shard counts once. | Sums that count the shards and their indices |
| B4 | Progress never falls. | Every pair of answers that are ordered in time |
| B5, A4 | Without a majority nothing is answered, and a refused submission makes no job. | Calls during outages, and lists after floods of submissions |
| A5, D10 | After the last fault every node and job goes on, and nothing halts the pool but lost writes. | The end of every fault and run |
| R4, R7, R9 | An ended job and its export never change. A failed job names its lowest shard. Stops and extensions have the hash of the whole job. | Repeated exports, of both versions |
| C3, C4, C12 to C17 | A key gives one job, and an id one effect. A refusal is JSON. Settings are as last set, a deleted job stays away, and paging skips nothing. | Requests that race with their repeats, and late copies |
| G2 to G6 | A change to a set, and a sweep's submission, is whole or nothing. | Every answer about a set |
| F1 | `may_fail` lists just the failed shards, keeps no file for them, and fails at the one too many. | With kept files, readers, sweeps, stops and extensions |
| K6, K7, K10 | Kept files, digests and parcels are exact. Deleting all frees the quota. | Their bytes, and the sums of jobs that read them |
| T1, T7, T14, P1 | Each assurance gets its votes. A shard has one panel, whoever leads. | Only by the counts of runs |
| S3 to S5 | A job is seen only if shared. A revoked token stays ended, and a restore ends every token and share. | Old tokens after each restore, and after `recover` on old hosts |
| S6, U1 | Only a group's machines run its jobs. A study solves its floods once, through deletions, a new group and a restore. | One study, run again after each change beside local runs, and verified |
| L1 to L3 | A long shard survives restarts, and a damaged or misplaced checkpoint changes no answer. A ban or a deletion removes checkpoints, also from a machine that was off. | Real agents and their folders |
| A5 | An endless job gives slots back, also through changes of leader. | Another analyst's small job |
| A5 | A pool goes on once wrong clocks are put right. | One, most or all nodes, off by an hour to 400 days |

The faults killed, paused, starved, cut off and delayed coordinators, gateways, added keepers and agents. They emptied, filled, damaged, copied and rolled back disks, banned machines, replaced coordinators and restored the pool under load.

## What it found

1. **A revoked token came back after `recover`.** One copy had the revocation, and the two older ones elected each other. That happened in 3 of the 6 recoveries that were allowed. [It is fixed](bugs/old-copies-bring-back-a-token.md), and showed in none of 48 later tries, of which 8 were allowed.
2. **An analyst got a 403 that was meant for the gateway.** Just after clocks were put right, the leader refused a gateway's expired certificate, and the gateway passed that on as a final answer. It took 2 calls of 15,511. It is now a 503, and `TestARefusalOfTheGatewayIsNoAnswerToItsCaller` holds it.
3. **A backup from a bucket was too slow under load.** It twice passed the two minutes that the checker gives a command. It now [reads small objects in batches](#a-backup-from-a-bucket).

No run sealed a wrong result, lost a job or showed progress falling.

## The runs

There were 25, on the code of the release's last day. They shared six cores, up to four at once. The totals include those that an alarm cut short.

| What | How many |
|---|---|
| Calls | 160,114 |
| Faults | 487 |
| Jobs, and those seen sealed | 7,967 and 3,060 |
| Sealed extensions and stops; readers of kept files; jobs with failed shards | 677; 390; 420 |
| Exports of version 2, and replays of any | 901 and 568 |
| Reads of kept files, and of those, parcels | 6,945 and 1,717 |
| Sweeps submitted whole; jobs with panels; shards that went on from a checkpoint | 56; 70; 11 |

These alarms we put down to the checker, and changed it:

| The alarm | Its cause |
|---|---|
| A failed shard's file was refused, and a study was not deleted. | Such a shard has no file, and such a study needs `runs=all`. |
| A coordinator did not start. | The checker rewrote its settings while it read them. |
| Agents had no checkpoint after 30 s. | They were short of processor time, and had not yet begun the form that can be saved. The checker now waits for that. |
| A coordinator whose clock had been wrong was still catching up after 90 s. | The tracer that set its clock went on stopping it at every system call. Without that, each of 21 such faults mended within 5 s. We did not show the cause more directly. |
| A job that joined a paused set ran, twice. | A complete set's pause ends once none of its jobs is paused. The ledger means that, and the rule now allows it. |
| `recover` refused a last restore, whose jobs were then not listed. | Two coordinators had been replaced since the backup, and needed `--lost`. |

A second tester reviewed those changes, from the checker's code and the runs' summaries. The full records had not been kept.

- **The pause** works just as in 0.7.0, in all twelve cases that we tried on both programs. A complete set whose last paused job has ended or been resumed no longer shows as paused, and its next job runs. The manual had left that out. The new rule is a little weaker than it could be, since it needs a job that was seen paused both before and after the submission. No spoilt record tests it.
- **A failed shard's file** is refused with 404 on purpose, but the manual did not say so. The new rule accepts any refusal there, and not just that one.
- **The wrong clock** has a likely cause, and no proof. The limit of 90 s is unchanged.
- **The wait for checkpoints** is longer than it was, and no longer shows how soon the first is saved. Every agent must still have one after it is stopped.
- The other changes loosen no rule.

## A backup from a bucket

We first blamed the bucket's sharing a process with the clients, wrongly: with its own, it had given only 2,027 objects in the two minutes. A backup read objects one at a time, which took 60 ms each on those cores. Any distant bucket would cost as much.

It now reads up to 16 objects at once, if together they have at most 1 MiB, and then writes them in order. A larger object is read alone, as before. A read that fails in a batch is tried again alone, since a slow link or a bucket that limits its callers may fail only what comes at once.

| Option | Why, or why not |
|---|---|
| Batches | We chose these. No read runs while the archive is written, so none is left behind, and a second try has the link to itself. Each batch waits for its slowest read. |
| A sliding window | It would hide slow reads too, but needs cancelling, and a second try would share the link. |
| Larger batches | The client gives up after 30 s of silence, and a batch of 1 MiB already needs 35 kB/s for that. |

Sixteen small objects now cost one round trip. The tests show that with a store that holds its answers back, and they fail without the change. We have not timed the gain.

## The last runs

After the last fixes, all ten kinds of run were repeated side by side on 32 cores at ee46f678, with new seeds. So was the bucket's run, with the seed on which its backup had been too slow.
They had 116,926 calls, 389 faults and 9,348 jobs, of which 2,479 were seen sealed. None broke a promise.

## What it did not show

- Its floods of 700 connections hardly ever filled a queue, and nothing in the record says that the gate against overload shut. Servers were starved beside 1,500 agents and mass bans, but that is all.
- It does not judge how long a gap in service is. With three pools on the six cores, a write that waits 1.5 s once found no answer for 74 s, during a rollback and its restore, and once for 53 s after a lost majority.
- It cannot see the size of a young sweep's blocks, or the keepers' shares. It checked only the results of jobs that had them.
- It cut no power, and covers no vouched machines, disputes, offices, upgrades or new keys.
