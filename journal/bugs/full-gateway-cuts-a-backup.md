# Full gateway cuts a backup

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A gateway that is full of waiting clients cuts off a transfer that is still moving, such as a backup.

**Cause.** `exchangeConn.Read` in `internal/gateway/exchange.go` counts a pending read as the client's delay, but httputil's reverse proxy always has one pending.

**Fix.** The bytes that a tunnel's client takes count for it, as those that it sends do. An idle tunnel still gives way.

**Test.** `TestATunnelFallsBehindOnlyWhileNothingMovesEitherWay`.
