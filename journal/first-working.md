# The first working pool

The tag `first-working` is commit `c71de9232f080f62bdf95139d8eb0ce9659351e1`. It is the first
on which the Muncie study ran on a pool of separate processes, and replayed to the hashes that the
pool sealed. Speed work is measured against it.

`tidelab bench quick`, one run, on a 32-core Xeon that other work kept at a load of 20 to 40:

| | Cold | Warm |
|---|---|---|
| Stretch | 2.321 | 2.204 |
| Wall time (ideal 8.60 s) | 19.95 s | 18.95 s |
| Runs a shard | 2.132 | 2.013 |
| From 99% to sealed | 0.68 s | 0.78 s |
| Bytes a shard, agents to gateways and back | 3,601 | 3,012 |
| The leader's CPU time | 27.9 s | 28.9 s |
| Result | equals its replay | equals its replay |

A second run at about the same load gave 2.30 cold and 2.71 warm, with 2.95 s from 99% to sealed.
`tidepool demo` took 57 s.

The stretch was near its target from the start, because the first dispatcher was already designed
around the tail. The surprise was the leader: a core and a half for about 5,000 votes a second.
