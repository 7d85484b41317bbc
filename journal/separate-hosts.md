# The main runs on separate hosts

## The questions

One machine cannot answer these. The stand-ins for 400,000 machines need more cores than it has left beside the servers, and the targets name hosts of 8 cores.

1. [The simulated surge](surge-in-the-simulator.md) has no sockets, Raft, values or liars. With those, does one leader keep 400,000 machines 95% busy, and how soon does a new one take answers?
2. How many shards a second of the day's mix does a pool accept when each coordinator has 8 cores to itself?

The first was tried on 16 hosts of 8 cores: one for the analysts, three coordinators, four with 32 gateways, and eight for the fleet. That is too few. These hosts pass their packets through a tunnel with one thread, which was full at 46,000 agents for each host.
So the smallest set-up has a host of 2 cores for each gateway, and 40 of 4 cores for the fleet. The second question needs about ten hosts.
