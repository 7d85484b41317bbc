# Far client fails beside a dead gateway

This bug is open, and no fix has been tried here. It is what [far-pool-is-called-unavailable](bug-far-pool-is-called-unavailable.md) left.

**Found by** a tester, a model.

**How it shows.** Over a round trip of about a second or more, a command can call a sound pool unavailable if its first gateway is frozen.

**Cause.** The frozen gateway takes half of the command's patience. The rest ends before the first answer shows how far the pool is.

**A fix to try.** Dial the other gateways too once the first has been silent for half a second.

**Test.** `TestKnownBug_far_client_fails_beside_a_dead_gateway`, in `client`, is expected to fail.
