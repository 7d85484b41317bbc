# Far client fails beside a dead gateway

This is what [far-pool-is-called-unavailable](far-pool-is-called-unavailable.md) left.

**Found by** a tester, a model.

**How it showed.** Over a round trip of about a second or more, a command can call a sound pool unavailable if its first gateway is frozen.

**Cause.** The frozen gateway takes half of the command's patience. The rest ends before the first answer shows how far the pool is.

**Fix.** A client that has had no answer for half a second dials its other gateways too, once. Real commands then worked beside a silent gateway, over round trips of 0.8 to 2 s.

**Cost.** One more connection to each gateway, and at most one small request.

**Test.** `TestAFarClientGetsPastAFrozenGateway`, in `client`.
