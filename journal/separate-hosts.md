# The main runs on separate hosts

## The questions

One machine cannot answer these. The stand-ins for 400,000 machines need more cores than it has left beside the servers, and the targets name hosts of 8 cores.

1. [The simulated surge](surge-in-the-simulator.md) has no sockets, Raft, values or liars. With those, does one leader keep 400,000 machines 95% busy, and how soon does a new one take answers?
2. How many shards a second of the day's mix does a pool accept when each coordinator has 8 cores to itself?

The smallest set-up for the first has 16 hosts of 8 cores: one for the analysts, three coordinators, four with 32 gateways, and eight for the fleet. The second needs ten of them.
