# A crowd of calls after a leader's death

## The problem

The first test of `tidelab bench day` sent a whole day's 1,350 jobs within nine seconds, to a pool that shared three cores with its fleet and its clients, and killed the leader on the way. It never ended. Four minutes later all three cores were still busy, and `doctor` reached no gateway.

Profiles showed the new leader and a gateway each spending 60% of their time in TLS handshakes. The clients had 1,100 calls under way, and 4,240 connections that were still opening.

A call reaches the leader through a tunnel, which costs three handshakes. An attempt that gets no answer in two seconds is given up, and its connection is closed. One that is still opening goes on for up to 15 s, so that a client far from the pool can use it later. Each new attempt began one more. So handshakes slowed every answer past its time-out, and each time-out called for more handshakes. A client also kept only two idle connections, as Go does by default, so a program with many calls at once threw the others away.

## Options

Each row is that same run, cut off after 70 to 90 s. These are single runs but for the last two rows, on a busy machine.

| Change | Outcome |
|---|---|
| A client opens eight connections to a gateway at a time, none for an attempt that has ended, and keeps idle ones | still stuck |
| A gateway opens four to the leader at a time | answers came again, but the run did not end |
| Both | two runs did not end; handshakes were 22% of the leader's time, and 981 submissions were timing out behind its walks over all jobs |
| Both, a leader that no longer walks all jobs, and callers that wait longer after each refusal | it recovers within about 35 s; one run ended, with its checks, in 73 s, and one was cut off in its checks at 75 s |

The last row changes two things at once, so I do not know what each gains by itself. The waiting is in the benchmark: it had called again at once for ever, which no analyst does, and `submit` itself gives up within five seconds. `wait` does call for ever, at one attempt in about two seconds.

Both limits are in commit 9eb2d00c, as one function, `race.InTurn`. Its parent has the code without them.

I did not build HTTP/2 inside the tunnel. With it a time-out would cost no connection, and one client would need one tunnel. But it gains nothing for a thousand separate commands, and it needs its own way to notice a frozen gateway.

Fewer than eight turns for a client would slow an upload far from the pool, which opens four connections within one command's patience.

## A wrong guess

When a run with both limits stopped after 17 s, I took the collapse for ended. It had only met an error of the benchmark's own. Two more runs showed that.

## What is left

Each open tunnel has two goroutines that wake five times a second, one on the gateway and one on the leader. With a thousand tunnels they took about a fifth of each one's time.
