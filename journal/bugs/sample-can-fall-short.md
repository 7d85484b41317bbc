# The second engine's sample fell short

**Found by** the project's own work, as what the fixes for [busy pools](busy-pool-checks-nothing.md) and [caught checkers](caught-checker-reopens-nothing.md) left.

## A banned machine's run still counted

**Cause.** Only third votes named their checker.

**Fix** (`ledger/checkers.go`). From version 6 of the rules, a block also names its fourth voter and the machine that ran it on a second engine. That machine's catch or ban has the page checked again. A run from before the seal just stops counting.
An archive lists these samplers apart from its backers. As a backer, a sampler could have been the only third owner, and so have kept its block from a third vote.

**Cost.** About 25 bytes of log for each check. Checks that release 0.6.0 made name nobody, and nothing can bring those names back.

**Tests.** `TestABannedSamplersBlockIsSampledAgain`, `TestABannedSamplersRunBeforeTheSealNoLongerCounts` and `TestABannedFourthVotersBlockIsCheckedAgain`.

## A pool that was never idle never came to some samples

**Cause.** The sample of a small job is all of it, on a compiler that takes four times as long. That is more work than the job was, and it had a tenth of the fleet. No order of the jobs can mend that.

**Fix** (`dispatch/checkshare.go`). Once checks have been left for a day, each second of the jobs' work earns four for the sample, and a machine that is behind with those checks starts no fresh block.

We ran jobs of 100 shards on 20 simulated machines for six hours, with an hour in place of the day. These are single runs, with one leader and with a new one every 20 minutes.

| Option | The first hour's 13 jobs that still lacked some of their sample | Shards accepted |
|---|---|---|
| A sixth of a second, as before | 9; 13 | 8,121 |
| 2.5 seconds | 6; 12 | 4,632 |
| 5 seconds | 5; 12 | 4,600 |
| 2.5 seconds, and no fresh blocks | 0; 7 | 4,121 |
| **4 seconds, and no fresh blocks** | 0; 0 | 4,113 |

To give that share from the start would slow every busy day, though most pools have idle nights. To let the jobs of one kernel share a sample would be a weaker promise.

**Cost.** A pool that runs only small jobs, and is never idle for a whole day, then does about half as much. Jobs keep at least a sixth of the fleet while it catches up.

**Test.** `TestAPoolThatIsNeverIdleComesToEverySmallJobsSample`.
