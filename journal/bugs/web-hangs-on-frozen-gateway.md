# A request through `tidepool web` hangs on a frozen gateway

**Found by** a tester of the web page, plain HTTP and updates.

**How it showed.** With the first of two gateways frozen, `curl` through `tidepool web` had no answer in 120 s, while commands worked.

**Cause.** `forward` in `client/browser.go` reuses an open tunnel, with none of the checks for silence that commands have. It moves on only when the caller hangs up, as the page does after 10 s.

**Fix.** It watches the gateway as a download does. After 3 s in which no byte has moved, it asks whether the gateway lives, and gives up if no answer comes in 2 s. A `GET` then goes to the next gateway, a change gets 504, and a download that has begun is broken off. A large upload may fill the link, so it gets 30 s, as in the commands.

**Cost.** A long wait asks one more question every 3 s.

**Test.** `TestTheLocalProxyGetsPastAFrozenGatewayAndAwaitsASlowOne`, and `scenarios/web-hangs-on-frozen-gateway.py`.
