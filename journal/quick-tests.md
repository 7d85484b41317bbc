# Tests that take less time

The last section has overtaken the others: the long tests now have a tier of their own.

## The problem

`go test ./...` took about 25 minutes on 2 cores, and the aim was 10, with no test weakened.

We expected tests that wait. Timing each package showed otherwise: at `3617d26` the two cores were 88% busy, and the run took
3,010 s of processor time. The upgrade test, which that copy skipped, took about 200 s more. Ten minutes are 1,200 s. So driving the clock could
gain an eighth at most, and the rest had to come from work that was done twice.

The figures are seconds of processor time, from one run each, on 2 cores of a machine whose load from other work was 50 to 100.
The same package varied by up to 40% between runs, so small gains are rough.

## What each change gains by itself

| Change | Before | After | Commit |
|---|---|---|---|
| The pool simulator's 14 planted bugs share one build, and a search ends at the first violation that matches, not the tenth | 398 | 75 | `8a7ffe7` |
| The rules' 20 planted faults share one build | 123 | 45 | `8a7ffe7` |
| The last release is built once and with cgo, so that it shares today's libraries. Three builds with a bug each became one. | About 120 for compiling | About 20 | `06398c3` |
| The oracle's 26 floods are kept, under a hash of their rivers and of the oracle's source | 95 | 0 | `6f8e8f7` |
| The fleet simulator may gather 256 MiB of garbage | 155 | 119 | `f6db9ee` |
| The stand-in for a patched engine has the same flags in every run, so Go does not compile it again | 33 | 7 | `3a593d4` |
| A kernel that needs too much memory to compile needs less time, in each of three agents | 7.7 | 2.3 | `929f4d0` |
| `flood verify` admits a study's kernel once, not once for each job. Users gain too. | 17% of its package | Not timed apart | `32fefe8` |
| Ten packages link the programs once, and share the kernels that those compile | About 7 and 8 for each package | Not timed apart | `882dcb5`, `fbb8f7f` |
| A wait that lasts asks every 100 ms, not every 10 | 42% of a core, with its idle pool | 25% | `f9a2f35` |
| The client's and the gateway's tests, which only wait, all run at once | 48 on the clock | 21 | `378dc1f` |

**One build for all bugs** is the change that matters most. Compiling and linking took 10 to 25 s for a bug, and catching it mostly under 0.1 s.
Now a function with a bug starts with an edited copy of its own body, which runs only in a process that was started under that bug's name.
The copy is a function literal, so that its labels and named results stay its own. The bugs' texts did not change.

**A kept flood** cannot go stale unseen. If the hash differs, the oracle runs again, and the test is only slower.

## The result, and where the rest goes

**The aim is missed.** At `09e2212`, with Go's build cache mostly warm, the run took 2,080 s of processor time, against about 3,200 s. That is before `f9a2f35`.
On two cores that are 88% busy it means about 20 minutes, where the old figure means 30. We have no clean time on the clock:
this run took 25.5 minutes, but other work shared its two cores for the second half. A first run also compiles every library, for arm64 too, and that is minutes more.

| Part | Seconds | What they do |
|---|---|---|
| `internal/launch` | 418 | Rolling upgrades and restores of real pools, with flood maps |
| `internal/api` | 235 | A real pool for each of about 70 tests |
| `models/flood` | 197 | The demo and a study on a pool, in which each agent compiles the kernel |
| `internal/agent/volunteer` | 157 | Real agents, and their updates |
| `internal/lab/fleetsim` | 136 | Simulation, with a flat profile |
| `internal/lab/bench`, `fleet` and `faults` | 235 | Real pools |
| All other packages | 575 | |
| The go command | 127 | Linking the test programs |

Real pools take three fifths, and a third of that is the system's time, much of it to wake threads and to start processes.
No repeated work of any size is left. The next gains would be an idle coordinator that sleeps, and an agent that makes fewer files for each lease.

## What lost

None of these was landed, since each is a setting or was only costed.

| Option | Gain | Why not |
|---|---|---|
| Pools' folders in memory | 147 to 119 s, for the API's tests | No test would meet a real file system's delays. Part of the gain is this machine's, whose ext4 is slow to reuse inodes. |
| A timer slack of 1 ms | 147 to 128 s | It needs every test to start itself again, and changes the timing that is under test. |
| `GOGC=400` for real pools | 147 to 140 s | It turns off the servers' own rule for garbage. |
| A local pool's agents share one compiled kernel | About 60 s, by counting compilations | One bad compilation would then give every voter the same wrong answer. |
| Followers tick less often. An idle coordinator takes 6% of a core, in 1,600 wake-ups a second. | About 45 s, estimated | It changes a server's timing for the sake of tests. |
| A quicker oracle | About 20 s, by its profile | Being plain is its whole use. |
| No optimising of libraries in the check of arm64's arithmetic | 167 to 141 s, in a first run only | Too little for four more flags. |

## Steadiness

Few tests assert on the clock, and those that do run under `testing/synctest` or bound a rate from above. The nearest to failing was the costly kernel's:
beside other packages it used 150 s of the 180 s that a test may wait.

The fleet simulator is deterministic, so its tests cannot fail by chance, but a change to the dispatcher deals them new luck.
We ran all but its tests of trust and shares on ten other seeds. Two did not always hold, and we left their limits alone:

| Test | Seeds that failed | How |
|---|---|---|
| `TestASlowLeaderKeepsUpWithItsFleet` | 4 of 10 | 77,000 to 79,000 votes, against a limit of 75,000 |
| `TestRisingCostsEndInTimeWhileTheFirstShardsGrowSteadily` | 2 of 10 | The finished first shards stood still, or nearly, for an eighth of the job |

Tests of real pools still need a machine on which a server answers within a client's 3.6 s. Retrying would hide a pool that really stalls.

One browser test failed in the timed run, because its two frozen coordinators died. The shell that had started the run ended at that second.
A trial with `sleep` showed that a stopped process then gets a hang-up, and a running one does not. So keep that shell open.

## A tier for the long tests

With release 0.5.0 the command had not ended after 35 minutes on two busy cores, and the aim became eight. No more sharing of work could give that, so the tests were parted.

I timed each of the 1,500 tests in a process of its own, with its children, and stopped it after 15 s. A package's total would have hidden that the cost is in few tests, and a test's own time on the clock means little beside parallel ones.

| A test is long if it takes over | Long tests | CPU-seconds of the rest |
|---|---|---|
| 3 CPU-seconds, or 8 s on the clock | 190 | 462 |
| 2, or 5 | 279 | 287 |
| 1.5, or 4 | 331 | 210 |
| **1, or 3** | **410** | **135** |

Two cores give 960 CPU-seconds in eight minutes, and in a fresh clone compiling and linking take more than half of that. I expected the third row to leave room. It took 8 min 23 s, once new tests had been added. The last row took 6 min 44 s.
Each is one run in a fresh clone with an empty build cache, on two cores of a machine whose others ran every check. Nothing else ran on those two.

| How to mark them | Verdict |
|---|---|
| `-short` | The plain command would stay the slow one. It also already means "skip under the race detector". |
| A build tag on whole files | Most files have both kinds, so 331 tests would have had to move away from their neighbours. Without the tag they would not even be compiled. |
| **`tier.Long(t)` as a test's first line, switched by the tag `long`** | Chosen. No test is otherwise changed. |

The trap is a test that runs other tests: the planted faults, the runs on arm64 and under Wine, and the known issues. Without the tag, each would have passed on tests that were skipped, so all of them now set it.
