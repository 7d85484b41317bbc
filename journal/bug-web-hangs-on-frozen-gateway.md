# A request through `tidepool web` hangs on a frozen gateway

**Found by** a tester of the web page, plain HTTP and updates.

**How it showed.** With the first of two gateways frozen, `curl` through `tidepool web` had no answer in 120 s, while commands worked.

**Cause.** `forward` in `client/browser.go` reuses an open tunnel, with none of the checks for silence that commands have. It moves on only when the caller hangs up, as the page does after 10 s.

**Open.** No fix has been tried. It should watch the gateway as a download does.

**Test.** `bugs/web-hangs-on-frozen-gateway.py`, which is expected to fail.
