# Behind nginx, a gateway that is cut off stops its share of the fleet

**Found by** the tester of [the fix for a frozen one](frozen-gateway-behind-nginx.md). The earlier block fails too.

**How it showed.** Three agents were hashed to a gateway that reached no coordinator. A job of six shards had accepted none after 100 s. With that gateway dead, it sealed in 1 s.

**Cause.** nginx moves on only after an error or 503. Such a gateway accepts the WebSocket and refuses inside it, and answers downloads with 401 or 404.

A gateway that reached only followers never counted as cut off, so it kept its agents even without nginx. And it held each command for 1.5 s before it refused, so behind a balancer that picks at random a fifth of the commands ran out of time.

**Fix.** A gateway is cut off once it has heard no leader for 30 s. It then sends its agents away, and answers new ones with 503. After 5 s it refuses commands at once. Whenever it has no leader, it answers 503 for a file or an agent that it does not know.

**Cost.** If a whole pool has no leader for 30 s, its agents lose their connections too. They work on, and are back within 16 s of a new leader.

**Test.** `TestAGatewayThatIsCutOffAnswers503UntilItHasALeader`, `TestAGatewayThatIsCutOffLetsItsAgentsGo`, `TestAGatewayThatHasLongHadNoLeaderKeepsNoRequestWaiting` and `scenarios/cut-off-gateway-behind-nginx.py`.
