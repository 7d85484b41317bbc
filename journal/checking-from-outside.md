# Checking the promises from outside

## The problem

The simulator runs the real rules and recovery code, but not the HTTP API, the client, the gateways' processes or Pebble,
and it was written beside the code that it tests. `tidelab faults` takes its checks from the promises and the docs alone.

## Choices

| Question | Options | Chosen |
|---|---|---|
| How to check | A search for a linearization (porcupine), or rules on real-time order | Rules. Progress is one rising number and a job ends once, so a sweep is exact, and names the two replies that disagree. The search was not built. |
| How to tell that a key made two jobs | Labels, or contracts | Each order's seed is its key, so any list shows a twin, or a job whose submission was "refused". |
| How to cut a network | Namespaces and netfilter, or relays | Relays need no root. Nodes learn addresses from the pool, so all dial one relay for each coordinator, and it asks the kernel which child holds the calling socket. It holds bytes and never drops them, so old messages arrive after a cut. |
| Liars | Those of the main run, or ones that never agree | Never agree. With shared bugs a wrong result has a small honest chance, and a failed run could be argued away. |

## What it found

1. **The leader crashed** within a minute of the first run, on a nil contract. A sealed job was deleted while a caught liar's block of it
   was out for a recheck. That takes a liar, a sealed job and a prompt deletion, and no fault at all. `delete-during-recheck.txt` holds it now.
2. **A leader with a damaged file failed a request for good.** It found the checksum wrong, served nothing and handed over, as designed.
   But the request that met the damage got a 500 with a server's path in it, which no client retries. It showed once in 48 faults, when files
   were first damaged under a running coordinator. It is now a 502. In 130 more faults one request met damage, and none failed.
3. **A slow tail, not mended.** After the last outage of the run with five coordinators, one job's last shard waited 36 s on an idle fleet.
   No promise sets a limit on that. The cause is not known.

No run of the product lost a job, sealed a wrong result or showed progress falling.

## Where the checker was weak

- Three outages in a row held three calls, and no `status` or `submit`. Analysts were inside `wait`, and each poller was stuck in a call
  that had begun before the fault. Pollers now start a new call each half second, and other analysts send tiny jobs. An outage holds about 45 calls.
- A node "crashed" of a hang-up, just as the shell that had started the run exited and while the node was probably stopped. Nodes now have process groups of their own.
- Runs a shard are higher in jobs whose leader was struck (2.40 against 2.23), which looks like finished work being run again.
  But long jobs are struck more, and meet more liars. So it was measured alone: 60 honest agents, 100 ms shards, jobs of 10,000, twice in turn.

  | During the job | Runs beyond two a shard | Wall time |
  |---|---|---|
  | nothing | 6, 1 | 33.7 s, 33.7 s |
  | the leader is killed 7 times | 3, 3 | 33.5 s, 33.6 s |
  | the leader is paused 7 times, for 2 s | 3, 1 | 34.0 s, 33.8 s |

## Planted bugs

The simulator's bugs, built into real processes with an overlay. Each run had 40 agents and one minute of the faults named.

| Bug | `--only` | First violation |
|---|---|---|
| A stale status | `cut-from-peers,no-majority,pause` | promise 5 at 9.9 s: an answer without a majority |
| A late answer counted twice | `kill,pause` | promise 3 at 2.2 s: more shards done than the job has |
| A vote from an empty disk | `forgotten-write` | promise 2 at 23 s: a receipt halted the pool |
| A vote from an earlier copy | `forgotten-write` | promise 4 at 5.9 s: 627 accepted, and then 34 |
| A value only on the leader | `kill` | no job ever ended |
| An acknowledgement before fsync | | not tried: a killed process loses no unsynced write |

## A count that 2,000 seeds did not show

The simulator's bound on `runs` had been lifted for pools with a liar. Once it was restored and 2,000 seeds were clean, 100,000 still broke it 48 times.
In 47, an old answer that was sent again passed for that of a new lease on the same block. In the other, a liar's second, different answer was counted each time it came.
No result changed, but the first could also shorten a probation. A lease now knows its own ticket, and the same 100,000 seeds are clean.

## A port that was taken while its node was down

A fault run on another machine ended with 261 violations, and those that we read were all of a gateway that exited as soon as it was restarted. A rerun showed why:
that system gives outgoing connections the ports from 16384, and one of them had the gateway's. A local pool now takes its ports from below that.

## Five seconds, for a transfer too

A second harness, written from the docs alone, timed every call from the start of each outage. An export that had begun just before all gateways froze waited for them to wake.
Long answers were allowed 30 s of silence, since a pool may have gigabytes to read, and one that broke off was never tried again. Our own runs time only calls that start within an outage.

Now a quiet download asks its gateway for `/healthz`, and an export is fetched again, checked against the hash of what is already written. The hard part was how long to go on trying after a break:

| Patience after a break | Slowest refusal, from the fault | Why |
|---|---|---|
| 3.6 s from the gateway's last sign of life | 7.8 s | A live gateway takes 3 s to give up on a frozen leader. |
| 3 s from the last byte | 6.3 s | The gateway flushes its last bytes as it gives up. |
| For uploads, 3.6 s from the break | 5.2 s | Their attempts have no deadline, and a gateway holds each for 1.5 s. |
| **1.4 s from the break, with a quick request before each new attempt** | 4.5 s | A long transfer now rides out only a fail-over of up to 1.4 s. |

An upload does not ask after its gateway: it may fill a slow link, and would then be cut off each time.

## Large values on separate machines

A checker that was written from the docs alone ran flood maps on nine machines, under power loss, partitions and full disks. The five promises held, but two things that
one machine had never shown did not. With only the leader's disk full, `backup` left out 151 objects and called them lost. And a coordinator that lagged reported losses that
were none. [large-values.md](large-values.md) has both cures, and the repeat passed.

One map job also stood on its last shard for 45 s, through several changes of leader. It moved 15 s after the last, which is when a new leader first gives up on a promised value.
That may be the cause, but it was not seen again. Two of the checker's claims failed because the docs were wrong: `stop` makes no new job if all shards are done,
and `doctor` names the coordinators that an upgrade waits for only once an upgraded one leads.
