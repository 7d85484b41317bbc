# An office's cache that trickled held its agents

**Found by** a tester, a model, as a lead. It was repeated in a test of the agent's download, and not with separate programs.

**How it showed.** A cache that sent 16 KiB every 20 s took 21 minutes over one MiB, beside an idle gateway, and was then asked for the next file.

**Cause.** A cache failed only if it sent less than 16 KiB in 30 s.

**Fix.** After each minute of waiting for one file, the agent gives the gateway 5 s to send as much as the cache did in that minute. If it does, the cache has failed, and is left alone for a while. A higher least speed was not chosen: behind a thin link a sound cache is slow too, and going round it would multiply the traffic.

**Cost.** While a file takes over a minute, the gateway sends the agent up to 5 s of data each minute, which is thrown away.

**Test.** `TestASlowCacheIsGoneRoundOnlyIfTheGatewayIsFaster`.
