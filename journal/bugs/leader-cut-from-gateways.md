# A leader that no gateway reached kept its place

**Found** by the tester that checked clients' histories.

**How it showed.** The route from the gateways to the leader failed. The pool was down, though both followers were reachable.

**Cause.** A leader was judged only by its peers.

**Fix.** Each hello says whether a gateway is linked to its sender. A leader with none for 3 s hands over to a voter that has one.

A leader that only some gateways reach stays. Clients and agents go round the others.

**Cost.** If the route is silent, the pool is down for about 13 s, since a link takes 10 s to end.

**Test.** `TestALeaderThatNoClientReachesHandsOver`, in `internal/replica`.
