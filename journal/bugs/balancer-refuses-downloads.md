# Behind a load balancer, agents could not download

**Found by** a tester of clients and agents, also in 0.4.0. It reported `restarted-gateway-refuses-downloads` too, which has the same cause.

**How it showed.** With two gateways behind the guide's nginx block, a job of six shards had not begun after 120 s. Agents' downloads got 401. Two gateways under one DNS name did the same after a restart of the first.

**Cause.** Only the gateway that has an agent's session knows its token. A download is another connection, which may reach another gateway.

**Fix.** On 401 the agent asks for the file as an office's cache does, by a name that takes the job's secret. Every gateway serves those. The leader now tells all gateways of a job at its first lease, and no longer at its first vote. The guide's block keeps each address on one gateway. That was meant to serve older agents too, but the fix's tester showed that it does so only until a gateway restarts (`old-agents-stop-after-gateway-restart`). They must be upgraded, as the changelog says.

**Cost.** Such a download takes one more request. One that needs a secret which a ban has just replaced fails, and its lease is given back.

**Test.** `TestAnAgentDownloadsFromAnotherGatewayThanItsSessions`, which failed without the fix. The tester's script now seals in 3 s. It still prints FAIL, since it also forbids any 401.
