# The guide's nginx block sent everything to a frozen gateway

**Found by** a tester of clients and agents.

**How it showed.** With the spare of two gateways frozen, or cut off from the coordinators, 12 of 12 commands through nginx failed.

**Cause.** `least_conn` prefers the gateway that nobody can use. nginx gives a handshake 60 s, and a command hangs up long before that, so it never tried the next.

**Fix.** The block gives a handshake 1 s, and goes on to the next gateway after that or a 503. It marks none as down, since a storm of reconnections could then shut all of them out. Agents [still stay with one that is cut off](cut-off-gateway-behind-nginx.md).

**Cost.** While a gateway is frozen, each connection that is meant for it waits 1 s.

**Test.** `TestTheGuidesProxyRefusesHTTP10AndGetsPastAFrozenGateway` runs the guide's own lines, and failed with the old ones. It once failed with the new ones too, on a busy machine. The likely cause is that the gateway shook hands before its signal stopped it, so the test now waits for the stop.
