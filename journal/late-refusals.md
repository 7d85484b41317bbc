# Why a refusal took over 5 s on a busy machine

## The problem

Two overloaded [fault runs](checking-from-outside.md) had broken the 5 s limit on a refusal, and nobody knew why. To see it again I gave `tidelab faults` four cores
beside 20 busy loops, on a shared machine, and only the faults that stop a pool: `--for 120s --only no-majority,kill-all,forgotten-write,gateway-pause,gateway-kill,pause`.

## What I looked at

| Probe | What it showed |
|---|---|
| Each attempt's start and end | An attempt with 0.6 s of patience took up to 1.7 s. |
| When the watchdog fired, and the caller's stack 0.4 s later | It mostly fired on time. The caller was then inside `net/http`, closing two layers of TLS and waiting for the connection's goroutines. |
| A goroutine that only sleeps | It was never 0.4 s late. |
| One that sleeps, and then allocates 64 KiB | It was up to 1.3 s late. |
| `tidepool pool status` as a process of its own, each second, during such a run | Its slowest of 114 took 4.4 s, while the run's own clients took 5.9. |

So no node was slow to refuse. The clients shared one Go process with 200 agents, which all dial again when the pool stops, and queued behind them at every hand-over between goroutines.

## The changes, in order

Each row has the changes above it. The figures are the slowest `status` of a run, in seconds. The machine's other load varied, so only the last step is beyond doubt.

| Change | Seed 71 | Seed 72 | Seed 73 |
|---|---|---|---|
| None | 4.95 | 4.96 | 5.50 |
| The client returns when its watchdog fires, and closes the connection behind | 4.31 | 6.33 | 5.22 |
| The lab collects its garbage by the clock, so that no allocation waits for the collector | | 5.28 | 4.58 |
| The client starts no attempt that would outlast its 3.6 s, but at a gateway that it has not tried | 5.12 | 4.57 | 5.00 |
| **The fleet runs in a process of its own** | **3.83** | **3.81** | **3.72** |

I took the first change for the cure, on the strength of the stacks and of one good run. But the stacks showed only where a starved goroutine spends its time.
The two changes to the client stay, since an analyst's own program can be as busy as the lab was, and the second leaves it 1.4 s of slack in place of 0.8.
I did not run the last change without the others.

Returning early had a trap. A request could get its connection just after its caller was told that nothing was sent. It now closes that connection unused.

The limit, the faults, the fleet and the seeds are as they were.

## The losers' code

The table's four changes are 377c356, c5c7fda, 7236b52 and f7a59f6, in that order. They were only timed on top of each other. The row with no change is 457021c.
