# Behind nginx, a broken download over HTTP/1.0 still looked whole

**Found by** a tester of clients and agents, as the rest of [cut-download-looks-whole](cut-download-looks-whole.md).

**How it showed.** `curl --fail --http1.0` exited 0 with 17 of 96 MB, when the leader was killed.

**Cause.** nginx speaks HTTP/1.1 to the gateway, whose check never sees the client's version.

**Fix.** The guide's block refuses HTTP/1.0.

**Cost.** A second proxy in front of it must speak HTTP/1.1, as WebSockets need anyway.

**Test.** `TestTheGuidesProxyRefusesHTTP10AndGetsPastAFrozenGateway`.
