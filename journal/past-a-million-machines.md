# Past a million machines

This is a plan on paper. Nothing in it is built, and every figure beyond 400,000 machines is an estimate from [the surge](surge-in-the-simulator.md).

## What runs out, and when

A leader's votes a second are its machines divided by the seconds of a lease. So it can serve more machines only with longer leases. These are its costs at 400,000 machines, with the real core in the simulator, and what they would be at a million.

| Cost | At 400,000 | At a million | It grows with |
|---|---|---|---|
| Votes, at 25 µs of the lock each, or about 40 µs on real hosts | 14,000 a second | the same, with leases of 70 s in place of 28 s | machines ÷ lease |
| Meeting the fleet after a fail-over, at 4 µs for an agent and 2.5 µs for a lease | 4.5 s of the lock | 11 s | machines |
| The leader's memory, at 20 KB for a busy agent on real hosts | 8 GB | 20 GB | machines |
| Links, with 12,500 agents for each gateway | 32 | 80 | machines |
| Enrolment, at one log entry and 170 µs of the lock each | 600 a second | 1,500 a second, which is a quarter of the lock | the rush |

The first limit is not the lock, but the jobs. A block waits for a lease and runs for another, and does that two or three times. With leases of 70 s a job's last blocks take about seven minutes, in which it can fill no machine.
Sixty jobs of 2,000,000 shards of 2 s are only about three minutes of such a fleet's work. So the fleet would idle, unless analysts keep several jobs each, or the leases stay short. Short leases need several leaders.

## First, what one leader can still gain

1. **Enrol many machines in one entry,** and keep a filter of the known keys, so that a newcomer costs no read of the store.
2. **Let a gateway report only what has changed.** A follower that heard each gateway's agents beforehand would need only their leases.
3. **Give small jobs a few machines with short leases.** They otherwise wait behind the long ones. A draw must not favour those machines for a confirmation, unless the risk counts that.

Those should reach about a million.

## Then, several ledgers

Divide the *machines* between ledgers, and give each job to one of them. Each is a whole pool of today's kind, with its own coordinators, log and leader, and about 400,000 machines. No vote, lease or value crosses between two.

| Option | Why, or why not |
|---|---|
| Several dispatchers on one log | [Built, measured and deleted](cells.md). Every vote still passes through every coordinator. |
| Divide the jobs, and let each machine serve all ledgers | Each leader still meets every machine, and none knows how busy a machine is. |
| **Divide the machines, and place each job** | Each leader's costs stay as they are. A job can use only one ledger's machines. |
| The same, and divide a large job by ranges of pages | It lets one job use all. The result's hash is unchanged, since it is a tree, but a seal would need several signatures. Build it last. |

One more small ledger, the *directory*, holds what must be one for the whole pool. It is written a few times a second.

| What | How it crosses ledgers |
|---|---|
| Accounts, tokens, invitations and bans | The directory logs them, and each ledger copies them in order. A revocation is confirmed once all have it, or have lost their right to serve. |
| Which ledger a machine has | A keyed hash of its key, so that colluders cannot choose to gather in one. Each then has the same share of them, and today's bounds hold. Gateways route by it, and agents need not change. |
| A group, such as vouched machines | It is too small to divide, so it lives in one ledger with its jobs. |
| Catches | A machine votes in only one ledger, so its record and rechecks stay there. A faulty engine or class is the exception, and goes through the directory. |
| Sets, extensions and jobs that read others | They stay in the ledger of the first job. A large sweep is divided by variants, and its stop takes two steps: each ledger names its shortest, and the directory decides. |
| Fair shares | The directory places each new job where its analyst has been served least, and adjusts each ledger's weights every few seconds. A mistake costs only time. |
| Quotas | Each ledger is lent a part of an analyst's quota, and asks for more. |
| Backups | Each ledger's is whole by itself, and names the directory's index that it had. A restore takes a directory that is at least as new as all of them. |

Adding a ledger moves a part of the machines, with their records. Their earlier votes stay behind, so a later catch must be passed back. That is the hardest piece, and it can be avoided by giving new ledgers only newcomers. But those would then be far easier for colluders to fill.

We estimate over 10,000 lines, most of them for the table above. Until a fleet needs it, two independent pools do nearly the same with no code: an operator invites half of the machines to each, and analysts choose one.
