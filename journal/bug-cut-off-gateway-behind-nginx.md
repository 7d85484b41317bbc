# Behind nginx, a gateway that is cut off stops its share of the fleet

**Found by** the tester of [the fix for a frozen one](bug-frozen-gateway-behind-nginx.md). The earlier block fails too.

**How it showed.** Three agents were hashed to a gateway that reached no coordinator. A job of six shards had accepted none after 100 s. With that gateway dead, it sealed in 1 s.

**Cause.** nginx moves on only after an error or 503. Such a gateway accepts the WebSocket and refuses inside it, and answers downloads with 401 or 404.

**Open.** No fix has been tried. It should answer 503 on all three paths once it has heard no coordinator for a while.

**Test.** `bugs/cut-off-gateway-behind-nginx.py`, which is expected to fail.
