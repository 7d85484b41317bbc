# Silent gateway keeps dials

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** If a gateway accepts connections but says nothing, `wait` leaks sockets, and with no `coordinator_pin` it never recovers.

**Cause.** `NewTransport` in `internal/pki/transport.go` sets no deadline, and net/http detaches a dial from its request's. The hung dials take all turns of `race.InTurn`.

**Fix.** A dial and its handshake end after 15 s, for clients and agents alike.

**Test.** `TestADialOfASilentGatewayEndsSoonAfterItsRequest`.
