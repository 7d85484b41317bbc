# One frozen gateway stopped all who used a DNS name for several

**Found by** a tester of clients and agents.

**How it showed.** The guide advises one name for several gateways. With its first address frozen, 18 of 18 commands failed, and all agents stayed offline.

**Cause.** Commands and agents took turns among names, and not among a name's addresses. Go tries the next address only if the connection is refused, and a frozen process's kernel accepts it.

**Fix.** `race.DialTLS` races a name's addresses to the end of the handshake, in random order, and starts the next after 0.5 s. The random order gets a retry past a gateway that answers but has no leader. Through a proxy, the proxy still chooses the address.

**Cost.** A silent address, as with broken IPv6, costs the connections that try it first 0.5 s. An agent's downloads often [reach another gateway](balancer-refuses-downloads.md) than its session's.

**Test.** `TestAFrozenAddressOfANameIsPassedOver` and `TestAnAddressThatRefusesIsNotAskedEveryTime`, which failed without the fix. They dial as a command does. Only the tester's script, which now passes, tried agents.
