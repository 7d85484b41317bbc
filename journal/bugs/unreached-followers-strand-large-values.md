# Large values never arrived while the gateways reached only the leader

A tester who cut routes under load found this, in 0.4.0 too. A job of large values stood just short of its end, while volunteers ran the same shards again and again.

**Cause.** A shipment that did not come was an outcome like any other, so its keeper stayed first in line. An idle leader is asked last, so it never was.

**Fix.** Such a keeper is asked last, for 15 s times the number of keepers, unless the gateway itself has gone (`coordinator/keepers.go`). `status` names the cause, and the leader's log the server.

**Cost.** Each keeper that cannot be reached still costs a try of 5 s whenever its pause ends. A gateway that keeps values back can move work to fewer keepers for that long.

**Test.** `TestAValueGoesToTheOneKeeperThatItsGatewayReaches`, and the tester's script.
